// Extraction for many threads, most of which are waiting for the network at any moment.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <vector>

#include "app/extraction/extractor.h"

namespace mosaic::app {

// Starts a process only when those that it has are all at work.
class ExtractorPool {
 public:
  explicit ExtractorPool(unsigned max_processes = 1);

  // Waits for a free extractor. Thread-safe.
  vision::Extraction extract_file(const std::filesystem::path& path, vision::Reading reading = {});

 private:
  std::deque<Extractor> extractors_;
  std::mutex mutex_;
  std::condition_variable returned_;
  // The last used is on top.
  std::vector<Extractor*> idle_;
};

}  // namespace mosaic::app
