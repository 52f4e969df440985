#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace mosaic::app::client {

struct CsvRow {
  // Where it begins, from 1.
  size_t line = 0;
  // Without surrounding space.
  std::vector<std::string> cells;
  // A quote was opened and not closed at the end of its cell, so the cells may be cut in the wrong places.
  bool badly_quoted = false;
  // As by a program that leaves no quote bare.
  bool is_all_quoted = true;
  // A separator has a space after it, as it does within a sentence.
  bool has_spaced_separator = false;
};

// Reads RFC 4180 with any line ending, and leaves out rows whose cells are all empty.
std::vector<CsvRow> parse_csv(std::string_view text, char separator);
// The parts of each line of a cell, without surrounding space. There is at least one of each.
std::vector<std::vector<std::string>> split_without_quoting(std::string_view cell, char separator);
// Quoted and guarded, so that no part of it becomes a formula. `parse_csv` takes the guards out again.
std::string csv_cell(std::string_view text);

}  // namespace mosaic::app::client
