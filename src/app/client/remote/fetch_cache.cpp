#include "app/client/remote/fetch_cache.h"

#include <fmt/core.h>
#include <sys/file.h>

#include <fstream>
#include <functional>
#include <vector>

#include "app/user_folders.h"
#include "runtime/hash.h"
#include "vision/extraction.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;
using Lock = std::unique_ptr<FILE, int (*)(FILE*)>;

// A monthly sync still finds its copies.
constexpr std::chrono::days kKeptUnused(40);
constexpr std::chrono::days kBetweenRounds(1);
constexpr std::string_view kLockName = "commands.lock";

std::string start_of_folder_names() { return fmt::format("fetched-{}-", vision::kFeaturesVersion); }

// Null if it cannot be had.
Lock lock_on(const fs::path& folder, int operation) {
  Lock lock(std::fopen((folder / kLockName).c_str(), "a+e"), std::fclose);
  if (lock && flock(fileno(lock.get()), operation) != 0) {
    lock.reset();
  }
  return lock;
}

bool has_changed_within(const fs::path& file, std::chrono::days time) {
  std::error_code error;
  const fs::file_time_type changed = fs::last_write_time(file, error);
  return !error && std::chrono::abs(fs::file_time_type::clock::now() - changed) < time;
}

std::vector<fs::path> contents_of(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(*entry);
  }
  return paths;
}

// Unless a command is using the folder. A copy decides for its receipt.
void keep_only(const fs::path& folder, const std::function<bool(const fs::path& copy)>& stays) {
  const Lock lock = lock_on(folder, LOCK_EX | LOCK_NB);
  for (const fs::path& path : lock ? contents_of(folder) : std::vector<fs::path>()) {
    if (path.filename() != kLockName && !stays(folder / path.stem())) {
      std::error_code ignored;
      fs::remove_all(path, ignored);
    }
  }
}

}  // namespace

fs::path receipt_beside(fs::path copy) { return copy += ".receipt"; }

fs::path FetchCache::file_for(const std::string& url) {
  const std::lock_guard guard(mutex_);
  if (folder_.empty()) {
    folder_ = user_cache_folder() / fmt::format("{}{:016x}", start_of_folder_names(), hash64(source_));
  }
  fs::create_directories(folder_);
  if (!lock_) {
    lock_ = lock_on(folder_, LOCK_SH);
  }
  fs::path copy = folder_ / fmt::format("{:016x}{:016x}", hash64(url), hash64(url, 1));
  std::error_code ignored;
  fs::last_write_time(receipt_beside(copy), fs::file_time_type::clock::now(), ignored);
  used_.insert(copy.filename());
  return copy;
}

void FetchCache::tidy(bool has_met_all_urls) {
  const std::lock_guard guard(mutex_);
  if (!lock_) {
    return;
  }
  lock_.reset();
  if (has_met_all_urls && !source_.empty()) {
    keep_only(folder_, [&](const fs::path& copy) { return used_.contains(copy.filename()); });
  }
  const fs::path last_round = folder_.parent_path() / "last-tidied";
  if (has_changed_within(last_round, kBetweenRounds)) {
    return;
  }
  std::ofstream(last_round) << '\n';
  for (const fs::path& folder : contents_of(folder_.parent_path())) {
    if (folder.filename().native().starts_with(start_of_folder_names())) {
      keep_only(folder, [](const fs::path& copy) { return has_changed_within(receipt_beside(copy), kKeptUnused); });
    }
  }
}

}  // namespace mosaic::app::client
