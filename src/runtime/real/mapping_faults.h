// The kernel reports a read error on a mapped file only as SIGBUS. This decides what such a page is.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

namespace mosaic::real {

// From then on, a page of a watched mapping that cannot be read is tried again for a while. If it stays unreadable in a
// file that is otherwise readable, or the file has been cut short, it is damaged and reads as zeros. In any other case
// nothing is known of it, and the process names the file on standard error and ends by that signal.
// `advice` ends that message, and must last.
void handle_mapping_faults(std::string_view advice);

// These may be called from any thread. `mapped` is the whole of a mapping from the file's start.
void watch_mapping(std::string_view mapped, std::filesystem::path file, ino_t inode);
// For a mapping whose readers would not notice zeros: its damage ends the process too.
void forbid_zeros_in(std::string_view mapped);
void forget_mapping(std::string_view mapped);
// Of all mappings so far. Such a page may have been read as zeros.
size_t count_failed_pages();

}  // namespace mosaic::real
