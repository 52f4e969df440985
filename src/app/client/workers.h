// The threads and extractors with which a command works through many files.
#pragma once

#include <functional>

#include "app/client/peer_client.h"
#include "app/extraction/extractor_pool.h"

namespace mosaic::app::client {

// What each thread works with.
struct BatchWorker {
  PeerClient peer;
  ExtractorPool& extractors;
};

class Workers {
 public:
  using Work = std::function<void(BatchWorker&, size_t number)>;

  Workers(const PeerOptions& options, unsigned jobs);

  const PeerOptions& options() const { return options_; }
  // Does the work for each number below `count`, and shows the progress on a terminal. `when_done` runs on one thread
  // at a time, and may print. If the work throws, no more is begun, and the exception is passed on.
  void for_each(size_t count, const Work& work, const std::function<void(size_t number)>& when_done = nullptr);

 private:
  const PeerOptions& options_;
  const unsigned jobs_;
  ExtractorPool extractors_;
};

}  // namespace mosaic::app::client
