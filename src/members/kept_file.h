#pragma once

#include <optional>
#include <string>

#include "runtime/runtime.h"

namespace mosaic::members {

// A small file with a checksum, which is replaced whole after each change. While the disk refuses, it tries again.
class KeptFile {
 public:
  KeptFile(Runtime& runtime, std::string name, std::function<std::string()> contents)
      : runtime_(runtime), name_(std::move(name)), contents_(std::move(contents)) {}

  // Nothing if it is damaged.
  static std::optional<std::string> contents_of(std::string_view file);
  // Empty if it is missing or damaged. Throws UnreadableFile.
  std::string read() const;
  // Changes within the delay share one write.
  void save_after(Duration delay);
  bool is_saved() const { return saved_changes_ == changes_; }
  // Whether all changes so far were durable by the deadline.
  Task<bool> is_saved_by(Time deadline);

 private:
  Task<> save(Duration delay);

  Runtime& runtime_;
  const std::string name_;
  std::function<std::string()> contents_;
  uint64_t changes_ = 0;
  uint64_t saved_changes_ = 0;
  TaskScope saving_;
};

}  // namespace mosaic::members
