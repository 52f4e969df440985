#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "app/client/input_files.h"
#include "app/client/remote/download.h"

namespace mosaic::app::client {

// Keeps what a sync needs of pictures on the web in the user's cache: their features, or all of a document.
// Thread-safe.
class Fetcher {
 public:
  // Returns a file that stands for what the URL has now. Throws Rejected.
  std::filesystem::path refresh(const Link& link, ExtractorPool& extractors);

 private:
  // As many downloads at once as a browser would ask of a server.
  std::array<std::mutex, 6> lines_;
  std::atomic<size_t> next_line_ = 0;
};

}  // namespace mosaic::app::client
