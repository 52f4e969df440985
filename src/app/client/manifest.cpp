#include "app/client/manifest.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <fstream>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <sstream>
#include <stdexcept>
#include <utility>

#include "app/client/csv.h"
#include "app/client/output.h"
#include "app/client/remote/download.h"
#include "app/client/text_encoding.h"
#include "app/http/text.h"
#include "vision/unread_formats.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxManifestBytes = size_t{512} << 20;
constexpr std::string_view kShortNameHeading = "name";

enum class Column : uint8_t { file, name, title, url, rights };

struct Heading {
  Column column;
  // "Object Title" gives way to a plain "Title".
  bool qualified = false;
};

std::optional<Heading> read_heading(const std::string& text) {
  static const std::map<std::string, Column, std::less<>> kHeadings{
      {"file", Column::file},      {"filename", Column::file},    {"filepath", Column::file},
      {"path", Column::file},      {"listingname", Column::name}, {"title", Column::title},
      {"url", Column::url},        {"link", Column::url},         {"rights", Column::rights},
      {"licence", Column::rights}, {"license", Column::rights},   {"copyright", Column::rights}};
  // Only words that leave the meaning alone: an "Exhibition Title" or a "Rights Holder" is something else.
  static constexpr std::array kFirstWords{"",      "object",  "item",  "work",  "artwork", "record",  "resource",
                                          "image", "picture", "photo", "media", "dc",      "dcterms", "web"};
  static constexpr std::array kLastWords{"", "statement", "notice", "line"};
  // A catalogue's own "Name" is a kind of object or its maker, and would put unrelated works under one name.
  if (text == kShortNameHeading) {
    return Heading{Column::name};
  }
  std::string letters = lower_case(text);
  for (size_t at = 0; (at = letters.find("\u00a0")) != std::string::npos;) {
    letters.erase(at, 2);
  }
  std::erase_if(letters, [](char c) { return std::string_view(" _-.:*\n").find(c) != std::string_view::npos; });
  for (const std::string_view first : kFirstWords) {
    for (const std::string_view last : kLastWords) {
      std::string_view core = letters;
      core.remove_prefix(core.starts_with(first) ? first.size() : 0);
      core.remove_suffix(core.ends_with(last) ? last.size() : 0);
      if (const auto found = kHeadings.find(core); found != kHeadings.end()) {
        return Heading{found->second, core != letters};
      }
    }
  }
  return std::nullopt;
}

// A picture may be titled "Path", and have the rights "Copyright".
bool is_header(const CsvRow& row) {
  std::set<Column> columns;
  for (const std::string& cell : row.cells) {
    if (const std::optional<Heading> heading = read_heading(cell)) {
      columns.insert(heading->column);
    }
  }
  return columns.contains(Column::file) && columns.size() > 1 && std::ranges::none_of(row.cells, has_image_ending);
}

std::map<Column, size_t> find_columns(const CsvRow& header) {
  std::map<Column, size_t> positions;
  for (const bool qualified : {false, true}) {
    std::map<Column, size_t> found;
    for (size_t position = 0; position < header.cells.size(); ++position) {
      const std::optional<Heading> heading = read_heading(header.cells[position]);
      if (heading && heading->qualified == qualified && !positions.contains(heading->column) &&
          !found.emplace(heading->column, position).second) {
        throw std::runtime_error(fmt::format("line {}: the columns \"{}\" and \"{}\" mean the same; rename one",
                                             header.line, header.cells[found[heading->column]],
                                             header.cells[position]));
      }
    }
    positions.merge(found);
  }
  return positions;
}

// Names that repeat show that the column was not meant for listings.
void require_distinct_names(std::span<const ManifestRow> rows) {
  std::map<std::string_view, const ManifestRow*> seen;
  for (const ManifestRow& row : rows) {
    if (const ManifestRow* first = seen.emplace(row.label.name, &row).first->second;
        !row.label.name.empty() && first->file != row.file) {
      throw std::runtime_error(fmt::format(
          "lines {} and {} both have the name \"{}\". Call the column \"listing name\" if these files are to share a "
          "name, or anything else to leave it out",
          first->line, row.line, row.label.name));
    }
  }
}

struct Table {
  // The header and the rows below it.
  std::vector<CsvRow> rows;
  char separator = ',';
};

// Only the right separator yields a header, so nothing is guessed.
Table find_table(std::string_view text) {
  for (const char separator : {',', ';', '\t', '|'}) {
    std::vector<CsvRow> rows = parse_csv(text, separator);
    if (const auto header = std::ranges::find_if(rows, is_header); header != rows.end()) {
      rows.erase(rows.begin(), header);
      return {std::move(rows), separator};
    }
  }
  throw std::runtime_error("no row has the heading \"file\" beside \"title\", \"url\", \"rights\" or \"listing name\"");
}

fs::path without_query(const std::string& file_or_url) {
  return file_or_url.substr(0, file_or_url.find_first_of("?#", file_or_url.find("://")));
}

bool ends_as_a_picture(const std::string& file_or_url) { return has_image_ending(without_query(file_or_url)); }

std::string file_in(const CsvRow& row, size_t file_position) {
  return file_position < row.cells.size() ? row.cells[file_position] : "";
}

// The file of another row, if the lines of the cell at `column` are also rows, the last of which has an inch mark.
std::optional<std::string> file_within_cell(const Table& table, const CsvRow& row, size_t column,
                                            size_t file_position) {
  const std::vector<std::vector<std::string>> lines = split_without_quoting(row.cells[column], table.separator);
  const size_t cells_of_last_line = lines.back().size() + row.cells.size() - column - 1;
  const bool ends_as_a_row = cells_of_last_line >= row.cells.size() &&
                             cells_of_last_line <= std::max(row.cells.size(), table.rows.front().cells.size());
  const auto may_be_file = [&, own = file_in(row, file_position)](const std::string& text) {
    return is_url(text) || ends_as_a_picture(text) ||
           (!own.empty() && !is_url(own) && fs::path(text).extension() == fs::path(own).extension());
  };
  // The text's own separators can have moved its row's file to the right.
  for (size_t part = file_position - column; column <= file_position && part < lines.front().size(); ++part) {
    if (ends_as_a_row && may_be_file(lines.front()[part])) {
      return lines.front()[part];
    }
  }
  for (const std::vector<std::string>& line : std::span(lines).subspan(1)) {
    const bool is_last = &line == &lines.back();
    if (line.size() > std::max<size_t>(file_position + (is_last ? 1 : 0), 1)) {
      const std::string& file = line[file_position];
      if (ends_as_a_picture(file) || (is_last && ends_as_a_row && (file.empty() || may_be_file(file)))) {
        return file;
      }
    }
  }
  return std::nullopt;
}

// The standard gives every table one reading. These two slips make another table that it reads too.
void require_one_reading(const Table& table, size_t index, size_t file_position) {
  const CsvRow& row = table.rows[index];
  for (size_t column = 0; column < row.cells.size() && !row.is_all_quoted; ++column) {
    if (row.cells[column].find('\n') == std::string::npos) {
      continue;
    }
    if (const std::optional<std::string> file = file_within_cell(table, row, column, file_position)) {
      throw std::runtime_error(
          fmt::format("line {}: a cell opens with a quote that only a later line closes, and may have swallowed the "
                      "row of \"{}\". Close the quote, or add --as-written if the cell is meant so",
                      row.line, *file));
    }
  }
  // A file shows that it has a row by being there. A link may be any text's.
  const CsvRow& before = table.rows[index - 1];
  const size_t width = table.rows.front().cells.size();
  if (is_url(file_in(row, file_position)) && row.cells.size() < width && !is_header(before) &&
      before.cells.size() + row.cells.size() <= width + 1) {
    throw std::runtime_error(
        fmt::format("lines {} and {} may be one row, since they have too few cells for two. Quote a cell that holds a "
                    "line break, or add --as-written if each line is a row",
                    before.line, row.line));
  }
}

// An empty cell past the headings shows a separator within a text, unless the program ended every row so.
void require_no_surplus_cells(std::span<const CsvRow> table) {
  const CsvRow& header = table.front();
  const bool all_end_alike = std::ranges::all_of(table.subspan(1), [&](const CsvRow& row) {
    return is_header(row) || (row.cells.size() == table.back().cells.size() && !row.has_spaced_separator);
  });
  for (const CsvRow& row : table) {
    if (row.cells.size() > header.cells.size() && !all_end_alike) {
      throw std::runtime_error(
          fmt::format("line {}: there are {} cells under {} headings; quote a cell that holds the separator", row.line,
                      row.cells.size(), header.cells.size()));
    }
  }
}

// A line break in a cell without quotes leaves parts, of which only one names a file. Returns the lines of the rows
// from which the one at `index` may have been cut, if it turns out to name none.
std::vector<size_t> lines_it_may_belong_to(std::span<const CsvRow> table, size_t index, size_t file_position) {
  const std::vector<std::string>& cells = table[index].cells;
  const size_t width = table.front().cells.size();
  if (const fs::path file = without_query(file_in(table[index], file_position));
      has_image_ending(file) || vision::is_ending_of_unread_format(lower_case(file.extension().string()))) {
    return {};
  }
  // As a spreadsheet writes a note, or an object that has no picture.
  const bool is_padded = cells.size() >= width && (cells[file_position].empty() || cells.back().empty());
  std::vector<size_t> lines;
  if (const CsvRow& before = table[index - 1]; !is_header(before)) {
    const bool is_short = before.cells.size() < width;
    const bool may_go_on = !cells.front().empty() || before.cells.size() == 1;
    if (is_padded ? is_short && may_go_on : is_short || file_position + 1 < width) {
      lines.push_back(before.line);
    }
  }
  if (index + 1 < table.size() && !is_header(table[index + 1]) && file_position > 0 && !is_padded) {
    lines.push_back(table[index + 1].line);
  }
  return lines;
}

// How a manifest may spell a path. The parts that are not UTF-8 may be escaped as in a listing's name, or else come
// from an older system, which wrote them in the manifest's own encoding or in Windows' western one.
std::set<std::string> spellings_of(const fs::path& path, const std::string& encoding) {
  std::set<std::string> spellings{composed(as_utf8(path.string()))};
  if (as_utf8(path.string()) == path.string()) {
    return spellings;
  }
  for (const std::string& older : {encoding, std::string("windows-1252")}) {
    try {
      fs::path decoded;
      for (const std::string part : path) {
        decoded /= as_utf8(part) == part ? part : to_utf8(part, older);
      }
      spellings.insert(composed(decoded));
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return spellings;
}

fs::path plain_path(const fs::path& path) { return fs::absolute(path).lexically_normal(); }

bool lies_in_one_of(std::span<const fs::path> folders, const fs::path& file) {
  return std::ranges::any_of(folders, [path = plain_path(file).string()](const fs::path& folder) {
    return path.starts_with((plain_path(folder) / "").string());
  });
}

// Its name after that of the folder being published, which is how a manifest beside that folder has it.
fs::path with_its_folder(const InputFile& file) {
  fs::path folder = plain_path(file.path);
  for (const fs::path name = file.name; [[maybe_unused]] const fs::path& part : name) {
    folder = folder.parent_path();
  }
  return folder.filename() / file.name;
}

}  // namespace

Manifest parse_manifest(std::string_view utf8, bool is_as_written) {
  const Table table = find_table(utf8);
  const CsvRow& header = table.rows.front();

  Manifest manifest;
  const std::map<Column, size_t> positions = find_columns(header);
  size_t width = 0;
  for (size_t position = 0; position < header.cells.size(); ++position) {
    if (!header.cells[position].empty()) {
      width = position + 1;
      if (std::ranges::count(positions | std::views::values, position) == 0) {
        manifest.unused_columns.push_back(header.cells[position]);
      }
    }
  }

  for (const CsvRow& row : table.rows) {
    if (row.badly_quoted) {
      throw std::runtime_error(fmt::format(
          "line {}: a cell opens with a quote and does not close with one; double the quotes inside it", row.line));
    }
    for (size_t position = width; position < row.cells.size(); ++position) {
      if (!row.cells[position].empty()) {
        throw std::runtime_error(
            fmt::format("line {}: \"{}\" is under no heading; quote a cell that holds the separator", row.line,
                        row.cells[position]));
      }
    }
    // Spreadsheets may leave out the empty cells at a row's end.
    const auto cell = [&](Column column) -> std::optional<std::string> {
      const auto found = positions.find(column);
      if (found == positions.end()) {
        return std::nullopt;
      }
      return found->second < row.cells.size() ? row.cells[found->second] : "";
    };
    if (is_header(row) && find_columns(row) != positions) {
      throw std::runtime_error(fmt::format(
          "line {}: these headings are not in the columns of those in line {}; join the tables in a spreadsheet",
          row.line, header.line));
    }
    if (!is_header(row)) {
      manifest.rows.push_back(
          {row.line,
           cell(Column::file).value_or(""),
           {cell(Column::name).value_or(""), cell(Column::title), cell(Column::url), cell(Column::rights)}});
      if (const size_t index = &row - table.rows.data(); !is_as_written) {
        require_one_reading(table, index, positions.at(Column::file));
        manifest.rows.back().may_belong_to = lines_it_may_belong_to(table.rows, index, positions.at(Column::file));
      }
    }
  }
  require_no_surplus_cells(table.rows);
  if (manifest.rows.empty()) {
    throw std::runtime_error("there is no row below the headings, and only files with a row are published");
  }
  manifest.has_short_name_heading = std::ranges::count(header.cells, kShortNameHeading) > 0;
  if (manifest.has_short_name_heading) {
    require_distinct_names(manifest.rows);
  }
  return manifest;
}

Manifest read_manifest(const fs::path& path, const std::string& encoding, bool is_only_encoding, bool is_as_written) {
  try {
    std::ifstream input(path, std::ios::binary);
    if (!input || (fs::is_regular_file(path) && fs::file_size(path) > kMaxManifestBytes)) {
      throw std::runtime_error(fmt::format("it cannot be read, or is over {} MiB", kMaxManifestBytes >> 20));
    }
    std::ostringstream bytes;
    bytes << input.rdbuf();
    Manifest manifest = parse_manifest(decode_sheet(bytes.str(), encoding, is_only_encoding), is_as_written);
    manifest.encoding = encoding;
    return manifest;
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(printable(fmt::format("{}: {}", path.string(), error.what())));
  }
}

namespace {

fs::path path_in(const ManifestRow& row) {
  std::string name = row.file;
  std::ranges::replace(name, '\\', '/');
  return fs::path(name).lexically_normal();
}

// Follows rows' paths on the disk, where each part may be spelled otherwise than in the manifest.
class FileFinder {
 public:
  explicit FileFinder(std::string encoding) : encoding_(std::move(encoding)) {}

  // The file that is spelled just as in the row, or else all that the row may spell.
  std::vector<fs::path> files_of(const ManifestRow& row, const fs::path& folder) {
    const auto is_missing = [](const fs::path& path) {
      std::error_code ignored;
      return !fs::is_regular_file(path, ignored);
    };
    const fs::path path = path_in(row);
    if (!is_missing(folder / path)) {
      return {folder / path};
    }
    std::vector<fs::path> found{folder};
    for (const fs::path& part : path) {
      for (const fs::path& parent : std::exchange(found, {})) {
        for (const fs::path& name : names_for(part, parent)) {
          found.push_back(parent / name);
        }
      }
    }
    std::erase_if(found, is_missing);
    return found;
  }

 private:
  using NamesBySpelling = std::map<std::string, std::vector<fs::path>>;

  static bool has_one_spelling(const std::string& name) {
    return std::ranges::all_of(name, [](unsigned char byte) { return byte < 0x80 && byte != '%'; });
  }

  std::vector<fs::path> names_for(const fs::path& part, const fs::path& folder) {
    if (has_one_spelling(part)) {
      return {part};
    }
    const auto [listed, is_new] = folders_.try_emplace(folder);
    if (is_new) {
      std::error_code error;
      for (fs::directory_iterator entry(folder / ".", error), end; entry != end; entry.increment(error)) {
        for (const std::string& spelling : spellings_of(entry->path().filename(), encoding_)) {
          listed->second[spelling].push_back(entry->path().filename());
        }
      }
    }
    return listed->second[composed(part)];
  }

  std::string encoding_;
  std::map<fs::path, NamesBySpelling> folders_;
};

// The manifest may be that of a whole collection, of which only a part is published. Returns the folder above `inside`
// from which more rows lead to files than from `inside` or the manifest's own, or else the manifest's. Rows that are
// only a file's name do not show that, since any folder may have a namesake.
fs::path find_collection(const Manifest& manifest, const fs::path& manifest_folder, const fs::path& inside,
                         FileFinder& finder) {
  const auto rows_that_fit = [&](const fs::path& folder) {
    return std::ranges::count_if(manifest.rows,
                                 [&](const ManifestRow& row) { return !finder.files_of(row, folder).empty(); });
  };
  const auto has_a_path_from = [&](const fs::path& folder) {
    return std::ranges::any_of(manifest.rows, [&](const ManifestRow& row) {
      const fs::path path = path_in(row);
      return path.is_relative() && path.has_parent_path() && !finder.files_of(row, folder).empty();
    });
  };
  fs::path collection = manifest_folder;
  auto most = std::max(rows_that_fit(manifest_folder), rows_that_fit(inside));
  for (fs::path folder = plain_path(inside / ".."); most < std::ssize(manifest.rows) && folder.has_relative_path();
       folder = plain_path(folder / "..")) {
    if (const auto count = rows_that_fit(folder); count > most && has_a_path_from(folder)) {
      most = count;
      collection = folder;
    }
  }
  return collection;
}

}  // namespace

std::string contradiction(const ManifestRow& first, const ManifestRow& other, bool is_first_used) {
  return fmt::format("line {} says something else about \"{}\", {}", first.line, other.file,
                     is_first_used ? "and was used" : "so neither was used");
}

ManifestMatch match_manifest(const Manifest& manifest, const fs::path& manifest_folder,
                             std::span<const InputFile> files, std::span<const fs::path> folders) {
  using Index = std::map<std::string, std::vector<size_t>>;
  Index by_name;
  Index by_path;
  Index by_ending;
  for (size_t position = 0; position < files.size(); ++position) {
    const auto add = [&](Index& index, const fs::path& path) {
      for (const std::string& spelling : spellings_of(path, manifest.encoding)) {
        if (std::vector<size_t>& known = index[spelling]; known.empty() || known.back() != position) {
          known.push_back(position);
        }
      }
    };
    add(by_name, files[position].name);
    add(by_path, plain_path(files[position].path));
    add(by_ending, files[position].path.filename());
    add(by_ending, with_its_folder(files[position]));
  }

  FileFinder finder(manifest.encoding);
  const fs::path collection =
      files.empty()
          ? manifest_folder
          : find_collection(manifest, manifest_folder,
                            folders.empty() ? plain_path(files.front().path).parent_path() : folders.front(), finder);
  ManifestMatch match{.row_of_file = std::vector<const ManifestRow*>(files.size())};
  // How many parts of each file's path its row gives. A shorter one may be that of a namesake that is gone.
  std::vector<ptrdiff_t> parts_given(files.size());
  const auto problem = [&](const ManifestRow& row, const std::string& text) {
    match.problems.push_back(fmt::format("line {}: {}", row.line, text));
  };
  const auto lacks_file = [&](const ManifestRow& row, const std::string& text) {
    problem(row, text);
    for (const size_t line : row.may_belong_to) {
      match.unused_lines.insert(line);
      match.problems.push_back(fmt::format(
          "lines {} and {} may be one row, so neither was used; quote a cell that holds a line break, correct the "
          "file's name, or delete a line that is no row",
          std::min(row.line, line), std::max(row.line, line)));
    }
  };
  for (const ManifestRow& row : manifest.rows) {
    if (row.file.empty()) {
      lacks_file(row, "the row names no file");
      continue;
    }
    const std::string name = composed(path_in(row));
    std::vector<fs::path> on_disk = finder.files_of(row, manifest_folder);
    if (on_disk.empty()) {
      on_disk = finder.files_of(row, collection);
    }
    if (on_disk.size() > 1) {
      problem(row, fmt::format("\"{}\" could be {} or {}, whose names are only encoded differently; rename one",
                               row.file, on_disk[0].string(), on_disk[1].string()));
      continue;
    }
    const bool exists = !on_disk.empty();
    const fs::path path = exists ? on_disk.front() : collection / name;
    const std::vector<size_t>& at_path = by_path[composed(as_utf8(plain_path(path).string()))];
    std::vector<size_t> fitting = !at_path.empty() ? at_path : !by_name[name].empty() ? by_name[name] : by_ending[name];
    if (exists) {
      // The row is for the file at that path, and not for its namesakes.
      std::error_code ignored;
      std::erase_if(fitting, [&](size_t position) { return !fs::equivalent(files[position].path, path, ignored); });
    }
    if (fitting.size() > 1) {
      problem(row, fmt::format("\"{}\" could be {} or {}; add its folder", row.file, files[fitting[0]].path.string(),
                               files[fitting[1]].path.string()));
    } else if (fitting.empty() && !exists) {
      lacks_file(row, fmt::format("there is no file \"{}\"", row.file));
    } else if (fitting.empty() && lies_in_one_of(folders, path)) {
      problem(row, fmt::format(
                       "\"{}\" is hidden or behind a link to a folder, so it was not read; give it or its folder too",
                       row.file));
    } else if (!fitting.empty()) {
      const ManifestRow*& chosen = match.row_of_file[fitting.front()];
      const ManifestRow* other = &row;
      const ptrdiff_t parts = at_path.empty() ? 1 + std::ranges::count(name, '/') : PTRDIFF_MAX;
      const bool is_tie = parts == parts_given[fitting.front()];
      if (parts > parts_given[fitting.front()]) {
        std::swap(chosen, other);
        parts_given[fitting.front()] = parts;
      }
      if (other != nullptr && other->label != chosen->label) {
        problem(*other, contradiction(*chosen, *other, !is_tie));
        if (is_tie) {
          match.unused_lines.insert(chosen->line);
        }
      }
    }
  }
  std::ranges::replace_if(
      match.row_of_file,
      [&](const ManifestRow* row) { return row != nullptr && match.unused_lines.contains(row->line); }, nullptr);
  return match;
}

}  // namespace mosaic::app::client
