// A log file is a sequence of frames, each of which is checked alone.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storage/store_files.h"

namespace mosaic::storage {

// Version 0.5.0 takes an `ends_in_zero` frame for one without entries.
enum class FrameKind : uint8_t { entries = 1, drop, note, all_notes, manifest, ends_in_zero };

struct Frame {
  FrameKind kind{};
  std::string_view payload;
};

// Appends a frame that is valid only at `offset` in the log `number`, so that no stray bytes can pass for one.
void append_frame(std::string& out, Frame frame, FileNumber number, uint64_t offset);

struct LogContents {
  std::vector<Frame> frames;
  // Unreadable bytes with good frames after them. Those at the very end are a torn write, which is no fault.
  uint64_t damaged_bytes = 0;
  // A power cut can leave it so, and so can a copy that was cut short.
  bool is_cut_off = false;
};

LogContents read_frames(const StoredFile& log);

}  // namespace mosaic::storage
