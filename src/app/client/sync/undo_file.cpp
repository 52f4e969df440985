#include "app/client/sync/undo_file.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <memory>

#include "app/client/csv.h"
#include "app/client/output.h"
#include "app/client/sync/places.h"
#include "app/user_folders.h"
#include "runtime/real/folders.h"

namespace mosaic::app::client::sync {
namespace {

constexpr std::string_view kFolderName = "undo";

std::string table_of(const std::vector<UndoRow>& rows) {
  const bool has_names = std::ranges::any_of(rows, [](const UndoRow& row) { return !row.name.empty(); });
  std::string table = fmt::format("file,title,url,rights,id,page of{}\n", has_names ? ",listing name" : "");
  std::set<std::pair<std::filesystem::path, Texts>> seen;
  for (const UndoRow& row : rows) {
    if (row.is_for_one_page || seen.emplace(row.file, row.texts).second) {
      const std::string file = csv_cell(as_utf8(row.file.string()));
      table += row.is_for_one_page ? "" : file;
      for (const std::string& text : row.texts) {
        table += ',' + csv_cell(text);
      }
      table += ',' + row.image.text() + ',' + (row.is_for_one_page ? file : "") +
               (has_names ? ',' + csv_cell(row.name) : "") + '\n';
    }
  }
  return table;
}

}  // namespace

bool is_undo_file(const std::filesystem::path& manifest) {
  const std::filesystem::path folder = resolved_file(manifest).parent_path();
  // Only then must the user have a home folder.
  return folder.filename() == kFolderName && folder == resolved(user_state_folder() / kFolderName);
}

void save_undo_file(const std::vector<UndoRow>& rows) {
  const std::filesystem::path folder = user_state_folder() / kFolderName;
  std::filesystem::create_directories(folder);
  constexpr std::string_view kEnding = ".csv";
  std::string path = folder / fmt::format("{:%F-%H%M%S}-XXXXXX{}", fmt::localtime(std::time(nullptr)), kEnding);
  const int descriptor = mkstemps(path.data(), kEnding.size());
  const std::unique_ptr<FILE, int (*)(FILE*)> file(descriptor < 0 ? nullptr : fdopen(descriptor, "w"), &std::fclose);
  const std::string table = table_of(rows);
  if (!file || std::fwrite(table.data(), table.size(), 1, file.get()) != 1 || std::fflush(file.get()) != 0 ||
      fsync(descriptor) != 0) {
    throw std::system_error(errno, std::generic_category(), path);
  }
  real::sync_folder(folder);
  fmt::print(stderr, "note: the texts that this overwrites are saved in {}\n", printable(path));
}

}  // namespace mosaic::app::client::sync
