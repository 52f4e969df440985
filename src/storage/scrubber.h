// Reads every file through now and then, so that damage is repaired while the other copies are still good.
#pragma once

#include <functional>

#include "storage/contents.h"
#include "storage/store_options.h"

namespace mosaic::storage {

class Scrubber {
 public:
  // Losses are reported by `contents`. `on_damage` runs when a file needs rewriting.
  Scrubber(Runtime& runtime, Contents& contents, const StoreOptions& options, std::function<void()> on_damage);

 private:
  Task<> run();
  Task<> scrub_list(dht::Key word);
  Task<> scrub_values();
  // Runs `is_intact` on a worker.
  Task<bool> examine(std::function<bool()> is_intact);

  Runtime& runtime_;
  Contents& contents_;
  const StoreOptions& options_;
  std::function<void()> on_damage_;
  TaskScope running_;
};

}  // namespace mosaic::storage
