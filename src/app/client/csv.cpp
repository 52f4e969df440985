#include "app/client/csv.h"

#include <algorithm>

namespace mosaic::app::client {
namespace {

constexpr std::string_view kByteOrderMark = "\ufeff";
// The word joiner, which shows as nothing.
constexpr std::string_view kGuard = "\u2060";
constexpr std::string_view kFormulaSigns = "=+-@";

// A spreadsheet that splits at something other than commas overlooks our quotes, and may begin a cell after this.
bool may_end_a_cell(char letter) { return std::string_view(";|\t\r\n").find(letter) != std::string_view::npos; }

// It looks past guards, so that a text's own word joiner is told from one that was added.
bool leads_to_a_formula(std::string_view text) {
  while (text.starts_with(kGuard) || text.starts_with('"')) {
    text.remove_prefix(text.starts_with('"') ? 1 : kGuard.size());
  }
  return !text.empty() && kFormulaSigns.find(text.front()) != std::string_view::npos;
}

std::string without_guards(std::string_view cell) {
  std::string text;
  while (!cell.empty()) {
    text += cell.front();
    cell.remove_prefix(1);
    if (cell.starts_with(kGuard) && may_end_a_cell(text.back()) && leads_to_a_formula(cell)) {
      cell.remove_prefix(kGuard.size());
    }
  }
  return text;
}

std::string without_surrounding_space(std::string_view text) {
  for (size_t size = 0; size != text.size();) {
    size = text.size();
    for (const std::string_view space : {" ", "\t", "\n", "\u00a0"}) {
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
      if (rest_.starts_with('"')) {
        row.badly_quoted |= !read_quoted(cell);
      }
      while (!at_end_of_cell()) {
        cell += take();
      }
      row.cells.push_back(without_surrounding_space(without_guards(cell)));
    } while (!done() && take() == separator_);
    return row;
  }

 private:
  // Every line ending comes back as '\n'.
  char take() {
    const char taken = rest_.front();
    rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : 1);
    if (taken != '\r' && taken != '\n') {
      return taken;
    }
    ++line_;
    return '\n';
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

// A spreadsheet takes no cell for a formula that begins with a space, and the manifest's reader drops that.
std::string csv_cell(std::string_view text) {
  std::string cell = text.find_first_of("=+-@\t\r") == 0 ? "\" " : "\"";
  for (size_t place = 0; place < text.size(); ++place) {
    cell.append(text[place] == '"' ? 2 : 1, text[place]);
    if (may_end_a_cell(text[place]) && leads_to_a_formula(text.substr(place + 1))) {
      cell += kGuard;
    }
  }
  return cell + '"';
}

}  // namespace mosaic::app::client
