// A spreadsheet's table of what to say about each file. docs/commands.md describes it.
#pragma once

#include <filesystem>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "app/client/input_files.h"
#include "app/client/label_change.h"

namespace mosaic::app::client {

struct ManifestRow {
  size_t line = 0;
  std::string file;
  LabelChange label;
  // Unless there is such a file, a line break may have cut it off the rows in these lines.
  std::vector<size_t> may_belong_to{};
  // The URL of the whole picture, if `file` is that of a part.
  std::string part_of{};

  bool has_bare_name() const { return file.find_first_of("/\\") == std::string::npos; }
};

struct Manifest {
  std::vector<ManifestRow> rows;
  // Headings that mean nothing to us.
  std::vector<std::string> unused_columns;
  // Whether the names stand under "name", which a catalogue may use for something else.
  bool has_short_name_heading = false;
  // Of the file that it was read from.
  std::string encoding = "UTF-8";
};

// Both throw std::runtime_error, with the line and what to do. The encoding is as for `decode_sheet`. With
// `is_as_written`, the user has confirmed that no quote is missing, and that no line break has cut a row.
Manifest parse_manifest(std::string_view utf8, bool is_as_written = false);
Manifest read_manifest(const std::filesystem::path& path, const std::string& encoding, bool is_only_encoding = false,
                       bool is_as_written = false);

// Why `other` is not used.
std::string contradiction(const ManifestRow& first, const ManifestRow& other, bool is_first_used = false);

struct ManifestMatch {
  // For each file its row, or null.
  std::vector<const ManifestRow*> row_of_file;
  // Each names the line of a row that fits no file or several, or contradicts another row.
  std::vector<std::string> problems;
  // Those that the problems call unused. They may be lines of rows that were not given to be matched.
  std::set<size_t> unused_lines;
};

// A row names a file by its name in the folder being published, by its path from `manifest_folder`, by that name after
// the folder's own, or by the last part of its path alone. A row for a file that exists but is not among `files` is no
// problem, unless it lies in one of the `folders` that they were found in. A row that a line break may have cut
// goes to no file, and nor do rows that fit one file equally well and contradict each other.
ManifestMatch match_manifest(const Manifest& manifest, const std::filesystem::path& manifest_folder,
                             std::span<const InputFile> files, std::span<const std::filesystem::path> folders = {});

}  // namespace mosaic::app::client
