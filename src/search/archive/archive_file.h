// The file that holds a backup, or a copy that was set aside. docs/formats/archive.md describes it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/records/absorb_item.h"

namespace mosaic::search {

// Gives a file's bytes piece by piece: `begin`, `add` for each item, and `end`.
class ArchiveWriter {
 public:
  static std::string begin();
  std::string add(const CopiedItem& item);
  // Without it, the file counts as cut off.
  std::string end() const;

 private:
  uint64_t items_ = 0;
};

std::string archive_of(std::span<const CopiedItem> items);

// Borrows the file's bytes.
class ArchiveReader {
 public:
  enum class Flaw : uint8_t {
    none,
    // With these two it gives no items.
    no_archive,
    newer_format,
    // The end is missing, and perhaps items before it.
    cut_off,
    // The beginning is wrong, or items are missing from the middle.
    damaged,
  };

  explicit ArchiveReader(std::string_view bytes);

  // The next item that is whole. It skips what is damaged. Nothing after the last.
  std::optional<CopiedItem> next();
  std::vector<CopiedItem> rest();
  // The first so far. Only after the last item does `none` mean that the file is complete.
  Flaw flaw() const { return flaw_; }
  // The rest of a sentence that begins with the file's name.
  std::string describe_flaw() const;
  size_t bytes_read() const { return offset_; }

 private:
  void note(Flaw flaw, size_t offset);

  std::string_view bytes_;
  size_t offset_ = 0;
  uint64_t items_ = 0;
  bool has_ended_ = false;
  Flaw flaw_ = Flaw::none;
  size_t flaw_offset_ = 0;
};

}  // namespace mosaic::search
