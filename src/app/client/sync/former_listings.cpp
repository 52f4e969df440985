#include "app/client/sync/former_listings.h"

#include <fstream>

#include "app/client/sync/places.h"

namespace mosaic::app::client::sync {
namespace {

namespace fs = std::filesystem;

bool is_photoshop_document(const InputFile& file) {
  std::string start(4, ' ');
  std::ifstream(file.on_disk(), std::ios::binary).read(start.data(), std::ssize(start));
  return start == "8BPS";
}

}  // namespace

bool name_fits_former_listing(const std::string& name, const InputFile& file) {
  return fs::path(name).filename() == file.path.filename() || !is_photoshop_document(file);
}

bool may_be_former_listing(const Entry& entry, const InputFile& file, NameTag name) {
  if (entry.note && entry.note->features_version >= vision::kFeaturesVersion) {
    return false;
  }
  std::error_code ignored;
  return entry.key.name == name || entry.is_removed() || !entry.was_listed() ||
         name_fits_former_listing(entry.live ? entry.live->name : "", file) ||
         (entry.note && (entry.note->place == place_of(file.path) ||
                         entry.note->file_bytes == fs::file_size(file.on_disk(), ignored)));
}

}  // namespace mosaic::app::client::sync
