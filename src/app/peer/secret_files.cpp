#include "app/peer/secret_files.h"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <system_error>

#include "runtime/real/folders.h"
#include "search/hex.h"

namespace mosaic::app {

namespace fs = std::filesystem;

namespace {

constexpr std::string_view kWhiteSpace = " \t\n\v\f\r";

[[noreturn]] void fail(int error, std::string_view action, const fs::path& file) {
  throw std::system_error(error, std::generic_category(), "cannot " + std::string(action) + " " + file.string());
}

fs::path folder_of(const fs::path& file) { return fs::absolute(file).parent_path(); }

// Writes a private file beside `file`, and returns its path once it is durable.
fs::path write_draft(const fs::path& file, std::string_view line) {
  real::make_private_folder(folder_of(file));
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkstemp(draft.data());
  if (descriptor < 0) {
    fail(errno, "write", file);
  }
  const std::string contents = std::string(line) + '\n';
  // A short write sets none.
  errno = ENOSPC;
  const bool saved =
      write(descriptor, contents.data(), contents.size()) == std::ssize(contents) && fsync(descriptor) == 0;
  const int error = errno;
  close(descriptor);
  if (!saved) {
    fs::remove(draft);
    fail(error, "write", file);
  }
  return draft;
}

// Never replaces what another process has just made. FAT has no hard links, and NFS no such rename. Returns errno or 0.
int name_unless_taken(const fs::path& draft, const fs::path& file) {
  const bool is_named =
      link(draft.c_str(), file.c_str()) == 0 ||
      (errno != EEXIST && renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, file.c_str(), RENAME_NOREPLACE) == 0);
  return is_named ? 0 : errno;
}

}  // namespace

std::optional<std::string> read_trimmed(const fs::path& file) {
  if (std::error_code error; !fs::exists(file, error) && !error) {
    return std::nullopt;
  }
  std::ifstream stream(file);
  if (!stream) {
    fail(errno, "read", file);
  }
  std::string text;
  try {
    text.assign(std::istreambuf_iterator<char>(stream), {});
  } catch (const std::ios_base::failure& error) {
    fail(error.code().value(), "read", file);
  }
  text.erase(0, text.find_first_not_of(kWhiteSpace));
  text.erase(text.find_last_not_of(kWhiteSpace) + 1);
  return text;
}

std::optional<std::string> read_secret(const fs::path& file) {
  std::optional<std::string> secret = read_trimmed(file);
  if (secret && secret->find_first_of(kWhiteSpace) != std::string::npos) {
    throw std::runtime_error(file.string() +
                             " must hold one word, with no spaces or further lines. If it is already in use, keep only "
                             "its first word: Mosaic 0.3.0 and earlier ignored the rest");
  }
  return secret;
}

void write_secret(const fs::path& file, std::string_view line) {
  fs::rename(write_draft(file, line), file);
  real::sync_folder(folder_of(file));
}

std::string read_or_make_secret(const fs::path& file) {
  for (;;) {
    if (std::optional<std::string> line = read_secret(file)) {
      if (line->empty()) {
        throw std::runtime_error(file.string() + " is empty; delete it to have a new one made");
      }
      return *line;
    }
    std::array<uint8_t, 32> secret{};
    randombytes_buf(secret.data(), secret.size());
    const fs::path draft = write_draft(file, search::to_hex(bytes_of(secret)));
    const int error = name_unless_taken(draft, file);
    fs::remove(draft);
    if (error != 0 && (error != EEXIST || !fs::exists(file))) {
      fail(error, "write", file);
    }
    real::sync_folder(folder_of(file));
  }
}

}  // namespace mosaic::app
