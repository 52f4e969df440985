// The files that a command was pointed at, and the images in them.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "app/extraction/extractor_pool.h"
#include "search/image_id.h"
#include "vision/features.h"

namespace mosaic::app::client {

struct InputFile {
  struct Original {
    uint64_t bytes = 0;
    bool is_compressed_without_checksum = false;
  };

  std::filesystem::path path;
  // Its path below the folder that was given, or its own name if it was given itself. Never a full local path.
  // It need not be UTF-8.
  std::string name;
  // Found in a folder, and neither its ending nor its start promises a picture: if it holds none, that is no failure.
  bool optional = false;
  // Why it cannot be read, if that is known already.
  std::string problem;
  // The name of the recycle bin or the like in which it was found, if any.
  std::string system_folder;
  // Stands for a `path` that is a URL or standard input.
  std::filesystem::path copy;
  // What the URL's server sent, since `copy` may hold only its features.
  std::optional<Original> original;

  const std::filesystem::path& on_disk() const { return copy.empty() ? path : copy; }
};

bool has_image_ending(const std::filesystem::path& path);
// By its ending: damage may pass unseen in it, and its length depends on what it shows.
bool is_compressed_without_checksum(const std::filesystem::path& path);

// Those that file servers and Windows keep for themselves.
enum class SystemFolders : uint8_t { leave_out, enter };

// Goes through folders in order of name. It leaves out hidden entries, and does not follow links to other folders.
// Each system folder that it leaves out is named on standard error.
std::vector<InputFile> find_input_files(std::span<const std::filesystem::path> paths,
                                        SystemFolders system_folders = SystemFolders::leave_out);

// Pictures and features are known by their content, and .npy, .bvecs and .fvecs by their ending. Throws Rejected.
vision::Features read_image(const InputFile& file, ExtractorPool& extractors, vision::Reading reading = {});
// The same for each different page of a document that is not blank. An animation is one image.
std::vector<vision::Features> read_pages(const InputFile& file, ExtractorPool& extractors,
                                         vision::Reading reading = {});
std::vector<search::ImageId> ids_of(std::span<const vision::Features> images);

struct FormerId {
  search::ImageId id;
  // Zero if it stood for the whole file.
  uint32_t page = 0;
};

// The ids that earlier versions of the features gave the file, where they could read it.
std::vector<FormerId> former_ids_of(const InputFile& file, ExtractorPool& extractors);

// Where a command takes either: the id that was given, unless a file has that name.
std::optional<search::ImageId> id_in_place_of(const InputFile& file);

}  // namespace mosaic::app::client
