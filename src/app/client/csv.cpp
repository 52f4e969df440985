#include "app/client/csv.h"

#include <algorithm>
#include <array>

namespace mosaic::app::client {
namespace {

constexpr std::string_view kByteOrderMark = "\ufeff";
// The word joiner, which shows as nothing.
constexpr std::string_view kGuard = "\u2060";
constexpr std::string_view kFormulaSigns = "=+-@";
// A spreadsheet that splits at something other than commas overlooks our quotes, and may begin a cell after these.
constexpr std::string_view kOtherEndsOfCells = ";|\t\n";
constexpr auto kSpaces = std::to_array<std::string_view>({" ", "\t", "\n", "\u00a0"});

// Whether a guard belongs between these two parts of a text: to keep a formula from beginning there, or our reader from
// dropping a surrounding space or a carriage return. It looks past word joiners, so that a text's own are kept.
bool needs_guard(std::string_view before, std::string_view after) {
  if (before.ends_with('\r')) {
    return true;
  }
  if (after.empty()) {
    while (before.ends_with(kGuard)) {
      before.remove_suffix(kGuard.size());
    }
    return std::ranges::any_of(kSpaces, [&](std::string_view space) { return before.ends_with(space); });
  }
  if (before.empty()) {
    while (after.starts_with(kGuard)) {
      after.remove_prefix(kGuard.size());
    }
    return std::ranges::any_of(kSpaces, [&](std::string_view space) { return after.starts_with(space); });
  }
  if (kOtherEndsOfCells.find(before.back()) == std::string_view::npos) {
    return false;
  }
  while (after.starts_with(kGuard) || after.starts_with('"')) {
    after.remove_prefix(after.starts_with('"') ? 1 : kGuard.size());
  }
  return after.substr(0, 1).find_first_of(kFormulaSigns) == 0;
}

std::string without_guards(std::string_view cell) {
  std::string text;
  while (!cell.empty()) {
    if (cell.starts_with(kGuard) && needs_guard(text, cell.substr(kGuard.size()))) {
      cell.remove_prefix(kGuard.size());
    }
    text += cell.substr(0, 1);
    cell.remove_prefix(cell.empty() ? 0 : 1);
  }
  return text;
}

std::string without_surrounding_space(std::string_view text) {
  for (size_t size = 0; size != text.size();) {
    size = text.size();
    for (const std::string_view space : kSpaces) {
      text.remove_prefix(text.starts_with(space) ? space.size() : 0);
      text.remove_suffix(text.ends_with(space) ? space.size() : 0);
    }
  }
  return std::string(text);
}

class CsvParser {
 public:
  CsvParser(std::string_view text, char separator) : rest_(text), separator_(separator) {}

  bool done() const { return rest_.empty(); }

  CsvRow read_row() {
    CsvRow row{.line = line_};
    // Files that were joined have one at the start of each.
    rest_.remove_prefix(rest_.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
    do {
      std::string cell;
      row.has_spaced_separator |= !row.cells.empty() && rest_.starts_with(' ');
      skip_spaces();
      row.is_all_quoted &= rest_.starts_with('"');
      if (rest_.starts_with('"')) {
        row.badly_quoted |= !read_quoted(cell);
      }
      while (!at_end_of_cell()) {
        cell += take();
      }
      row.cells.push_back(without_guards(without_surrounding_space(cell)));
    } while (!done() && take() == separator_);
    return row;
  }

 private:
  // Every line ending comes back as '\n', unless it is guarded.
  char take() {
    const char taken = rest_.front();
    const bool is_guarded = rest_.substr(1).starts_with(kGuard);
    rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : 1);
    if (taken != '\r' && taken != '\n') {
      return taken;
    }
    ++line_;
    return is_guarded ? taken : '\n';
  }

  void skip_spaces() { rest_.remove_prefix(std::min(rest_.find_first_not_of(' '), rest_.size())); }
  bool at_end_of_cell() const { return done() || rest_[0] == separator_ || rest_[0] == '\r' || rest_[0] == '\n'; }

  bool read_quoted(std::string& cell) {
    take();
    while (!done()) {
      const char taken = take();
      if (taken != '"') {
        cell += taken;
      } else if (rest_.starts_with('"')) {
        cell += take();
      } else {
        skip_spaces();
        return at_end_of_cell();
      }
    }
    return false;
  }

  std::string_view rest_;
  char separator_;
  size_t line_ = 1;
};

}  // namespace

std::vector<CsvRow> parse_csv(std::string_view text, char separator) {
  std::vector<CsvRow> rows;
  for (CsvParser parser(text, separator); !parser.done();) {
    if (CsvRow row = parser.read_row(); !std::ranges::all_of(row.cells, &std::string::empty)) {
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

std::vector<std::vector<std::string>> split_without_quoting(std::string_view cell, char separator) {
  std::vector<std::vector<std::string>> lines(1);
  for (size_t start = 0, end = 0; start <= cell.size(); start = end + 1) {
    end = std::min(cell.find_first_of(std::string{separator, '\n'}, start), cell.size());
    lines.back().push_back(without_surrounding_space(cell.substr(start, end - start)));
    if (cell.substr(end).starts_with('\n')) {
      lines.emplace_back();
    }
  }
  return lines;
}

// A spreadsheet takes no cell for a formula that begins with a space, and the manifest's reader drops that.
std::string csv_cell(std::string_view text) {
  std::string cell = text.find_first_of(kFormulaSigns) == 0 || text.starts_with('\r') ? "\" " : "\"";
  for (size_t place = 0; place <= text.size(); ++place) {
    const std::string_view rest = text.substr(place);
    cell += needs_guard(text.substr(0, place), rest) ? kGuard : "";
    cell += rest.starts_with('"') ? "\"\"" : rest.substr(0, 1);
  }
  return cell + '"';
}

}  // namespace mosaic::app::client
