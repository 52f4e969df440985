// What the log's frames say, and how the store is rebuilt from them.
#pragma once

#include <string>
#include <string_view>

#include "storage/contents.h"
#include "storage/store_files.h"

namespace mosaic::storage {

// The payloads of the frames `note` and `all_notes`, and of `drop`.
void append_note(std::string& out, std::string_view name, std::string_view value);
std::string drop_payload(dht::Range range);

struct Recovery {
  FileNumber first_log = 0;
  uint64_t replayed_bytes = 0;
  uint64_t damaged_log_bytes = 0;
  size_t unreadable_parts = 0;
  bool has_torn_log = false;
};

// Fills empty contents from the files, leaving out whatever is damaged.
Recovery recover(StoreFiles& files, Contents& contents);

}  // namespace mosaic::storage
