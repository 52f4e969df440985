#include "app/client/published_files.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <sstream>

#include "app/user_folders.h"
#include "runtime/hash.h"
#include "vision/extraction.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

// About two million files. A larger cache is begun again.
constexpr uintmax_t kMaxCacheBytes = uintmax_t{256} << 20;

// Stands in the cache like the fingerprint of a file that never changes.
uint64_t origin_of(const fs::path& file, const std::string& id) {
  std::error_code ignored;
  return hash64(
      fmt::format("{} {}", (fs::canonical(fs::absolute(file).parent_path(), ignored) / file.filename()).string(), id));
}

}  // namespace

PublishedFiles::PublishedFiles() {
  const fs::path folder = user_cache_folder();
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) {
    return;
  }
  const fs::path file = folder / fmt::format("published-files-{}", vision::kFeaturesVersion);
  if (fs::file_size(file, error) > kMaxCacheBytes) {
    fs::remove(file, error);
  }
  std::ifstream input(file);
  for (std::string line; std::getline(input, line);) {
    uint64_t fingerprint = 0;
    size_t count = 0;
    std::istringstream words(line);
    words >> fingerprint >> count;
    std::vector<search::ImageId> ids;
    for (std::string word; words >> word;) {
      if (const auto id = search::ImageId::parse(word)) {
        ids.push_back(*id);
      }
    }
    // A crash may have cut the line.
    if (ids.size() == count) {
      earlier_[fingerprint] = std::move(ids);
    }
  }
  log_.open(file, std::ios::app);
}

uint64_t PublishedFiles::fingerprint(const fs::path& file) {
  struct stat status{};
  stat(file.c_str(), &status);
  return hash64(fmt::format("{} {} {} {}.{} {}.{}", fs::absolute(file).lexically_normal().string(), status.st_ino,
                            status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_ctim.tv_sec,
                            status.st_ctim.tv_nsec));
}

std::vector<search::ImageId> PublishedFiles::find(uint64_t fingerprint) const {
  const auto found = earlier_.find(fingerprint);
  return found == earlier_.end() ? std::vector<search::ImageId>() : found->second;
}

bool PublishedFiles::came_from(const fs::path& file, const std::string& id) const {
  return earlier_.contains(origin_of(file, id));
}

void PublishedFiles::remember(const fs::path& file, uint64_t fingerprint, std::span<const search::ImageId> ids) {
  const std::lock_guard lock(mutex_);
  for (const search::ImageId id : ids) {
    log_ << origin_of(file, id.text()) << " 0\n";
  }
  log_ << fingerprint << ' ' << ids.size();
  for (const search::ImageId id : ids) {
    log_ << ' ' << id.text();
  }
  log_ << '\n' << std::flush;
}

}  // namespace mosaic::app::client
