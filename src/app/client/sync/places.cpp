#include "app/client/sync/places.h"

#include <sys/utsname.h>

#include "app/client/remote/download.h"
#include "runtime/hash.h"

namespace mosaic::app::client::sync {
namespace {

namespace fs = std::filesystem;

uint64_t hash_on_this_machine(const fs::path& path) {
  utsname machine{};
  uname(&machine);
  return hash64(path.string(), hash64(machine.nodename));
}

}  // namespace

fs::path resolved(const fs::path& folder) {
  std::error_code ignored;
  return fs::weakly_canonical(fs::absolute(folder), ignored);
}

fs::path resolved_file(const fs::path& file) { return resolved(fs::absolute(file).parent_path()) / file.filename(); }

fs::path from_anywhere(const fs::path& file) {
  return is_url(file.native()) ? file : fs::absolute(file).lexically_normal();
}

Place place_of(const fs::path& file) {
  return Place{is_url(file.native()) ? hash64(file.native()) : hash_on_this_machine(resolved_file(file))};
}

uint64_t hash_of_subfolder(const fs::path& below) { return hash64(below.native()); }

std::vector<uint64_t> subfolders_above(fs::path below) {
  std::vector<uint64_t> hashes;
  while (below.has_filename()) {
    below = below.parent_path();
    hashes.push_back(hash_of_subfolder(below));
  }
  return hashes;
}

Collection collection_of(const fs::path& resolved_folder, std::string_view naming) {
  return Collection{hash64(naming, hash_on_this_machine(resolved_folder))};
}

}  // namespace mosaic::app::client::sync
