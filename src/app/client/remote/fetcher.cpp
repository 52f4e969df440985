#include "app/client/remote/fetcher.h"

#include <fmt/core.h>

#include "app/client/output.h"
#include "app/peer/secret_files.h"
#include "runtime/hash.h"
#include "vision/features_format.h"

namespace mosaic::app::client {

namespace fs = std::filesystem;

fs::path Fetcher::refresh(const Link& link, ExtractorPool& extractors) {
  const fs::path folder = user_cache_folder() / fmt::format("fetched-{}", vision::kFeaturesVersion);
  const fs::path copy = folder / fmt::format("{:016x}{:016x}", hash64(link.url), hash64(link.url, 1));
  const fs::path conditions = fs::path(copy) += ".conditions";
  fs::create_directories(folder);
  // A power cut can leave it empty.
  const bool has_copy = fs::exists(copy) && !fs::is_empty(copy);
  Download download(folder);
  {
    const std::lock_guard turn(lines_[next_line_++ % lines_.size()]);
    if (!download.fetch(link, has_copy ? read_trimmed(conditions).value_or("") : "")) {
      return copy;
    }
  }
  if (const vision::Features features = read_image({.path = download.file()}, extractors); features.paging.pages <= 1) {
    write_file(download.file(), vision::serialize_features(features));
  }
  fs::remove(conditions);
  fs::rename(download.file(), copy);
  write_file(conditions, download.conditions());
  return copy;
}

}  // namespace mosaic::app::client
