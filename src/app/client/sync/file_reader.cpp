#include "app/client/sync/file_reader.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <sstream>

#include "app/client/peer_client.h"
#include "app/user_folders.h"
#include "runtime/hash.h"

// Each line of the cache is a checksum of the rest, a fingerprint, and "ID PAGE" for each page. If the former ids are
// known, "former 0" and the same for each of them follow. A revised file has "revised 0" between the two.

namespace mosaic::app::client::sync {
namespace {

namespace fs = std::filesystem;

constexpr size_t kDigitsOfChecksum = 16;

std::string checksum_of(std::string_view rest) { return fmt::format("{:016x}", hash64(rest)); }

FileContents outside_of(const InputFile& file) {
  struct stat status{};
  stat(file.on_disk().c_str(), &status);
  const std::string signs = fmt::format(
      "{} {} {} {}.{} {}.{}", fs::absolute(file.on_disk()).lexically_normal().string(), status.st_ino, status.st_size,
      status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  return {.fingerprint = hash64(signs),
          .bytes = file.original ? file.original->bytes : static_cast<uint64_t>(status.st_size)};
}

std::string line_of(const FileContents& contents) {
  std::string rest = fmt::format(" {}", contents.fingerprint);
  for (const auto& [id, number] : contents.pages) {
    rest += fmt::format(" {} {}", id.text(), number);
  }
  rest += contents.is_revised ? " revised 0" : "";
  if (contents.former_ids) {
    rest += " former 0";
    for (const FormerId& former : *contents.former_ids) {
      rest += fmt::format(" {} {}", former.id.text(), former.page);
    }
  }
  return checksum_of(rest) + rest + '\n';
}

FileContents parse(const std::string& rest) {
  FileContents contents;
  std::istringstream words(rest);
  words >> contents.fingerprint;
  uint32_t number = 0;
  for (std::string word; words >> word >> number;) {
    if (word == "revised") {
      contents.is_revised = true;
    } else if (const auto id = search::ImageId::parse(word); !id) {
      contents.former_ids.emplace();
    } else if (contents.former_ids) {
      contents.former_ids->push_back({.id = *id, .page = number});
    } else {
      contents.pages.push_back({*id, number});
    }
  }
  return contents;
}

}  // namespace

FileReader::FileReader(bool loads_cache) {
  const fs::path cache = user_cache_folder() / fmt::format("file-ids-{}", vision::kFeaturesVersion);
  std::ifstream input(cache);
  for (std::string line; loads_cache && std::getline(input, line);) {
    const std::string rest = line.substr(std::min(kDigitsOfChecksum, line.size()));
    if (line.starts_with(checksum_of(rest))) {
      const FileContents contents = parse(rest);
      known_[contents.fingerprint] = contents;
    }
  }
  std::error_code ignored;
  fs::create_directories(cache.parent_path(), ignored);
  log_.open(cache, std::ios::app);
}

FileContents FileReader::recall(const InputFile& file) const {
  const FileContents outside = outside_of(file);
  const auto found = known_.find(outside.fingerprint);
  FileContents contents = found == known_.end() ? outside : found->second;
  contents.bytes = outside.bytes;
  return contents;
}

std::vector<vision::Features> FileReader::read(const InputFile& file, ExtractorPool& extractors,
                                               FileContents& contents) {
  std::vector<vision::Features> features = read_pages(file, extractors);
  FileContents found{.fingerprint = contents.fingerprint, .bytes = contents.bytes};
  for (const vision::Features& page : features) {
    found.pages.push_back({search::ImageId::of(page.descriptors), page.paging.page});
    found.is_revised |= page.paging.is_revised;
  }
  if (found.pages != contents.pages) {
    remember(file, found);
    if (!contents.pages.empty()) {
      throw Rejected("bad_request",
                     "it shows another picture though nothing has written to it, and may be damaged; if it is sound, "
                     "give the command again");
    }
    contents = std::move(found);
  }
  return features;
}

void FileReader::read_former_ids(const InputFile& file, ExtractorPool& extractors, FileContents& contents) {
  if (!contents.former_ids) {
    contents.former_ids = former_ids_of(file, extractors);
    remember(file, contents);
  }
}

void FileReader::remember(const InputFile& file, const FileContents& contents) {
  if (outside_of(file).fingerprint != contents.fingerprint) {
    throw Rejected("bad_request", "the file changed while it was read; give it again once it is complete");
  }
  const std::lock_guard lock(mutex_);
  log_ << line_of(contents) << std::flush;
}

}  // namespace mosaic::app::client::sync
