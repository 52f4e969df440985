// Reads every file through now and then, so that damage is repaired while the other copies are still good. Nothing
// else reads what nobody asks for, so its progress is kept in the manifest, and no restart puts it off.
#pragma once

#include <functional>

#include "storage/contents.h"
#include "storage/saver.h"
#include "storage/store_options.h"

namespace mosaic::storage {

class Scrubber {
 public:
  // Losses are reported by `contents`. `on_damage` runs when a file needs rewriting.
  Scrubber(Runtime& runtime, Contents& contents, Saver& saver, const StoreOptions& options,
           std::function<void()> on_damage);

  // For a disk that has shown damage, and so is likely to have more. A pass that is under way just goes on.
  void start_soon();

 private:
  void plan_next_pass();
  void wait_until_due();
  Task<> pass();
  Task<> scrub_tree(dht::Key word);
  // Weak, so that a slow pass does not keep merged files on the disk.
  Task<> scrub_segment(std::weak_ptr<const Segment> weak);
  Task<> scrub_values(std::weak_ptr<const StoredFile> weak);
  // Runs `is_intact` on a worker.
  Task<bool> examine(std::function<bool()> is_intact);

  Runtime& runtime_;
  Contents& contents_;
  Saver& saver_;
  const StoreOptions& options_;
  std::function<void()> on_damage_;
  Timer timer_;
  TaskScope running_;
};

}  // namespace mosaic::storage
