#include "app/client/manifest.h"

#include <fmt/core.h>
#include <iconv.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <memory>
#include <optional>
#include <sstream>
#include <stdexcept>

#include "app/client/csv.h"
#include "app/http/text.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxManifestBytes = size_t{512} << 20;
constexpr std::string_view kByteOrderMark = "\ufeff";

enum class Column : uint8_t { file, name, title, url, rights };

std::optional<Column> column_called(const std::string& heading) {
  static const std::map<std::string, Column> kHeadings{
      {"file", Column::file},      {"filename", Column::file},  {"filepath", Column::file},
      {"path", Column::file},      {"name", Column::name},      {"title", Column::title},
      {"url", Column::url},        {"link", Column::url},       {"rights", Column::rights},
      {"licence", Column::rights}, {"license", Column::rights}, {"copyright", Column::rights}};
  std::string letters = lower_case(heading);
  std::erase_if(letters, [](char c) { return c == ' ' || c == '_' || c == '-' || c == '\n'; });
  const auto found = kHeadings.find(letters);
  return found == kHeadings.end() ? std::nullopt : std::optional(found->second);
}

bool is_header(const CsvRow& row) {
  return std::ranges::count(row.cells, std::optional(Column::file), column_called) > 0 &&
         std::ranges::count_if(row.cells, [](const std::string& cell) { return column_called(cell).has_value(); }) > 1;
}

// The header and the rows below it. Only the right separator yields a header, so nothing is guessed.
std::vector<CsvRow> find_table(std::string_view text) {
  for (const char separator : {',', ';', '\t', '|'}) {
    std::vector<CsvRow> rows = parse_csv(text, separator);
    if (const auto header = std::ranges::find_if(rows, is_header); header != rows.end()) {
      rows.erase(rows.begin(), header);
      return rows;
    }
  }
  throw std::runtime_error("no row has the heading \"file\" beside \"title\", \"url\", \"rights\" or \"name\"");
}

std::string to_utf8(std::string bytes, const std::string& encoding) {
  iconv_t opened = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(opened) == -1) {
    throw std::runtime_error(fmt::format("\"{}\" is not an encoding; `iconv --list` names them", encoding));
  }
  const std::unique_ptr<void, decltype(&iconv_close)> converter(opened, iconv_close);
  std::string text(3 * bytes.size(), '\0');
  char* from = bytes.data();
  char* to = text.data();
  size_t unread = bytes.size();
  size_t room = text.size();
  iconv(opened, &from, &unread, &to, &room);
  text.resize(text.size() - room);
  if (const size_t bad = std::min(text.find('\0'), text.size()); unread > 0 || bad < text.size()) {
    throw std::runtime_error(
        fmt::format("line {} is not {} text. Save the sheet as \"CSV UTF-8\", or give its --encoding, such as "
                    "windows-1252 or utf-16",
                    1 + std::count(text.begin(), text.begin() + bad, '\n'), encoding));
  }
  return text;
}

// Spells each accented letter one way. Names from a Mac have a letter and an accent where typed text has one character.
std::string composed(const std::string& name) {
  const std::unique_ptr<uint8_t, decltype(&std::free)> result(
      utf8proc_NFC(reinterpret_cast<const uint8_t*>(name.c_str())), std::free);
  return result ? reinterpret_cast<const char*>(result.get()) : name;
}

std::string plain_path(const fs::path& path) { return composed(fs::absolute(path).lexically_normal()); }

}  // namespace

Manifest parse_manifest(std::string_view utf8) {
  utf8.remove_prefix(utf8.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  const std::vector<CsvRow> table = find_table(utf8);
  const CsvRow& header = table.front();

  Manifest manifest;
  std::map<Column, size_t> positions;
  size_t width = 0;
  for (size_t position = 0; position < header.cells.size(); ++position) {
    const std::string& heading = header.cells[position];
    width = heading.empty() ? width : position + 1;
    const std::optional<Column> column = column_called(heading);
    if (column && !positions.emplace(*column, position).second) {
      throw std::runtime_error(fmt::format("line {}: the columns \"{}\" and \"{}\" mean the same; rename one",
                                           header.line, header.cells[positions[*column]], heading));
    }
    if (!column && !heading.empty()) {
      manifest.unused_columns.push_back(heading);
    }
  }

  for (const CsvRow& row : table) {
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
    const auto cell = [&](Column column) {
      const auto found = positions.find(column);
      return found != positions.end() && found->second < row.cells.size() ? row.cells[found->second] : "";
    };
    if (row.cells != header.cells) {
      manifest.rows.push_back({row.line,
                               cell(Column::file),
                               {cell(Column::name), cell(Column::title), cell(Column::url), cell(Column::rights)}});
    }
  }
  return manifest;
}

Manifest read_manifest(const fs::path& path, const std::string& encoding) {
  try {
    std::ifstream input(path, std::ios::binary);
    if (!input || (fs::is_regular_file(path) && fs::file_size(path) > kMaxManifestBytes)) {
      throw std::runtime_error(fmt::format("it cannot be read, or is over {} MiB", kMaxManifestBytes >> 20));
    }
    std::ostringstream bytes;
    bytes << input.rdbuf();
    return parse_manifest(to_utf8(std::move(bytes).str(), encoding));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

ManifestMatch match_manifest(const Manifest& manifest, const fs::path& manifest_folder,
                             std::span<const InputFile> files) {
  using Index = std::map<std::string, std::vector<size_t>>;
  Index by_name;
  Index by_path;
  Index by_last_part;
  for (size_t position = 0; position < files.size(); ++position) {
    by_name[composed(files[position].name)].push_back(position);
    by_path[plain_path(files[position].path)].push_back(position);
    by_last_part[composed(files[position].path.filename())].push_back(position);
  }

  ManifestMatch match{.row_of_file = std::vector<const ManifestRow*>(files.size())};
  for (const ManifestRow& row : manifest.rows) {
    const auto problem = [&](const std::string& text) {
      match.problems.push_back(fmt::format("line {}: {}", row.line, text));
    };
    if (row.file.empty()) {
      problem("the row names no file");
      continue;
    }
    std::string name = row.file;
    std::ranges::replace(name, '\\', '/');
    name = composed(fs::path(name).lexically_normal());
    const fs::path path = manifest_folder / name;
    std::error_code ignored;
    const bool exists = fs::is_regular_file(path, ignored);
    const std::vector<size_t>& fitting = exists && by_path.contains(plain_path(path)) ? by_path[plain_path(path)]
                                         : !by_name[name].empty()                     ? by_name[name]
                                                                                      : by_last_part[name];
    if (fitting.size() > 1) {
      problem(fmt::format("\"{}\" could be {} or {}; add its folder", row.file, files[fitting[0]].path.string(),
                          files[fitting[1]].path.string()));
    } else if (fitting.empty() && !exists) {
      problem(fmt::format("there is no file \"{}\"", row.file));
    } else if (!fitting.empty()) {
      const ManifestRow*& chosen = match.row_of_file[fitting.front()];
      if (chosen == nullptr) {
        chosen = &row;
      } else if (chosen->label != row.label) {
        problem(fmt::format("line {} says something else about \"{}\", and was used", chosen->line, row.file));
      }
    }
  }
  return match;
}

}  // namespace mosaic::app::client
