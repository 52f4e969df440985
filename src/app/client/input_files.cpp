#include "app/client/input_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <set>

#include "app/client/output.h"
#include "app/client/peer_client.h"
#include "app/http/descriptor_formats.h"
#include "app/http/image_reader.h"
#include "app/http/message.h"
#include "app/http/text.h"
#include "vision/features_format.h"
#include "vision/unread_formats.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

// Over the size of the most descriptors as floats.
constexpr size_t kMaxDescriptorFileBytes = size_t{2} << 20;
constexpr auto kImageEndings = std::to_array<std::string_view>(
    {".3fr",   ".arw", ".avif", ".bmp",  ".bvecs", ".cr2", ".cr3", ".crw",  ".dcr",  ".dng",  ".erf", ".fff",
     ".fvecs", ".gif", ".heic", ".heif", ".hif",   ".iiq", ".j2k", ".jfif", ".jp2",  ".jpeg", ".jpg", ".jpx",
     ".jxl",   ".kdc", ".mef",  ".mos",  ".mrw",   ".nef", ".npy", ".nrw",  ".orf",  ".pef",  ".png", ".psb",
     ".psd",   ".raf", ".rw2",  ".rwl",  ".sr2",   ".srf", ".srw", ".tif",  ".tiff", ".webp", ".x3f"});
// JPEG 2000 is often coded to a fixed length, and a TIFF may not be compressed.
constexpr auto kEndingsWithoutChecksum = std::to_array<std::string_view>(
    {".avif", ".gif", ".heic", ".heif", ".hif", ".jfif", ".jpe", ".jpeg", ".jpg", ".jxl", ".webp"});
// They hold deleted files, earlier states and previews, and are hidden where their owners look at them.
constexpr auto kSystemFolders = std::to_array<std::string_view>(
    {"#recycle", "#snapshot", "$recycle.bin", "@eadir", "@recently-snapshot", "@recycle", "__macosx", "lost+found",
     "network trash folder", "recycler", "system volume information", "~snapshot"});

std::string ending_of(const fs::path& path) { return lower_case(path.extension().string()); }

bool claims_a_picture(const fs::directory_entry& file) {
  if (has_image_ending(file) || vision::is_ending_of_unread_format(ending_of(file))) {
    return true;
  }
  std::string start(vision::kSignatureBytes, ' ');
  if (std::error_code ignored; file.is_regular_file(ignored)) {
    std::ifstream(file.path(), std::ios::binary).read(start.data(), start.size());
  }
  return vision::unread_format_of(start).has_value();
}

void add_folder(const fs::path& folder, const fs::path& name, SystemFolders system_folders,
                std::vector<InputFile>& files) {
  std::error_code error;
  std::vector<fs::directory_entry> entries(fs::directory_iterator(folder, error), fs::directory_iterator());
  if (error) {
    files.push_back({.path = folder, .name = name, .problem = error.message()});
  }
  std::ranges::sort(entries);
  for (const fs::directory_entry& entry : entries) {
    const fs::path own_name = entry.path().filename();
    if (own_name.string().starts_with('.')) {
      continue;
    }
    if (!entry.is_directory(error) || entry.is_symlink(error)) {
      files.push_back({.path = entry, .name = name / own_name, .optional = !claims_a_picture(entry)});
    } else if (std::ranges::count(kSystemFolders, lower_case(own_name.string())) == 0) {
      add_folder(entry, name / own_name, system_folders, files);
    } else if (system_folders == SystemFolders::enter) {
      const size_t first = files.size();
      add_folder(entry, name / own_name, system_folders, files);
      for (InputFile& file : std::span(files).subspan(first)) {
        file.system_folder = own_name;
      }
    } else {
      fmt::print(stderr, "note: {} is left out, as a folder of deleted files or previews; give it too if you want it\n",
                 printable(as_utf8(entry.path().string())));
    }
  }
}

std::string read_start(const fs::path& path, size_t most_bytes) {
  std::ifstream input(path, std::ios::binary);
  if (!input) {
    throw Rejected("bad_request", std::strerror(errno));
  }
  std::string bytes(std::min<uintmax_t>(fs::file_size(path), most_bytes), '\0');
  bytes.resize(input.read(bytes.data(), bytes.size()).gcount());
  return bytes;
}

std::string read_descriptor_file(const fs::path& path) {
  if (fs::file_size(path) > kMaxDescriptorFileBytes) {
    throw Rejected("too_large",
                   fmt::format("a file holds one image, of at most {} descriptors", vision::kMaxDescriptors));
  }
  return read_start(path, kMaxDescriptorFileBytes);
}

[[noreturn]] void reject(const search::Failure& failure) {
  throw Rejected(std::string(error_code(failure.kind)), failure.message);
}

}  // namespace

bool has_image_ending(const fs::path& path) { return std::ranges::count(kImageEndings, ending_of(path)) > 0; }

bool is_compressed_without_checksum(const fs::path& path) {
  return std::ranges::count(kEndingsWithoutChecksum, ending_of(path)) > 0;
}

std::vector<InputFile> find_input_files(std::span<const fs::path> paths, SystemFolders system_folders) {
  std::vector<InputFile> files;
  for (const fs::path& path : paths) {
    if (std::error_code ignored; fs::is_directory(path, ignored)) {
      add_folder(path, "", system_folders, files);
    } else {
      files.push_back({.path = path, .name = path.filename()});
    }
  }
  return files;
}

vision::Features read_image(const InputFile& file, ExtractorPool& extractors, vision::Reading reading) {
  std::error_code error;
  const fs::file_status status = fs::status(file.on_disk(), error);
  if (error || !file.problem.empty()) {
    throw Rejected("not_found", error ? error.message() : file.problem);
  }
  if (!fs::is_regular_file(status)) {
    throw Rejected("unsupported_type",
                   fs::is_directory(status) ? "a link to a folder is not followed" : "not an ordinary file");
  }

  const std::string ending = ending_of(file.on_disk());
  for (const auto& [known, parse] :
       {std::pair{".npy", &parse_npy}, {".bvecs", &parse_bvecs}, {".fvecs", &parse_fvecs}}) {
    if (ending == known) {
      ParsedDescriptors descriptors = parse(read_descriptor_file(file.on_disk()));
      if (!descriptors) {
        reject(descriptors.failure());
      }
      return {.descriptors = std::move(*descriptors)};
    }
  }
  if (vision::looks_like_features(read_start(file.on_disk(), vision::kFeaturesHeaderBytes))) {
    auto parsed = vision::parse_features(read_descriptor_file(file.on_disk()));
    if (const auto* malformed = std::get_if<vision::MalformedFeatures>(&parsed)) {
      throw Rejected("bad_request", malformed->reason);
    }
    return std::get<vision::Features>(std::move(parsed));
  }
  vision::Extraction extraction = extractors.extract_file(file.on_disk(), reading);
  if (const auto* refusal = std::get_if<vision::Refusal>(&extraction)) {
    reject(failure_of(*refusal));
  }
  return std::get<vision::Features>(std::move(extraction));
}

std::vector<vision::Features> read_pages(const InputFile& file, ExtractorPool& extractors, vision::Reading reading) {
  std::vector<vision::Features> pages{read_image(file, extractors, reading)};
  const vision::Paging first = pages.front().paging;
  std::set<search::ImageId> seen{search::ImageId::of(pages.front().descriptors)};
  for (reading.page = first.page + 1; reading.page <= first.pages && !first.is_animation; ++reading.page) {
    try {
      vision::Features features = read_image(file, extractors, reading);
      if (seen.insert(search::ImageId::of(features.descriptors)).second) {
        pages.push_back(std::move(features));
      }
    } catch (const Rejected& rejected) {
      if (rejected.code != "no_features") {
        throw Rejected(rejected.code, fmt::format("page {}: {}", reading.page, rejected.what()));
      }
    }
  }
  return pages;
}

std::vector<search::ImageId> ids_of(std::span<const vision::Features> images) {
  std::vector<search::ImageId> ids;
  for (const vision::Features& image : images) {
    ids.push_back(search::ImageId::of(image.descriptors));
  }
  return ids;
}

std::vector<FormerId> former_ids_of(const InputFile& file, ExtractorPool& extractors) {
  std::vector<FormerId> ids;
  // Returns whether the file could be read so.
  const auto add = [&](vision::Reading reading) {
    try {
      for (const vision::Features& page : read_pages(file, extractors, reading)) {
        ids.push_back({search::ImageId::of(page.descriptors), reading.version == 1 ? 0 : page.paging.page});
      }
      return true;
    } catch (const Rejected& rejected) {
      if (rejected.code == "busy") {
        throw;
      }
      return false;
    }
  };
  add({.version = 1});
  add({.version = 2});
  // Version 3 differs from the next only in which directories of a TIFF are pages, and version 2 found those too.
  if (std::ranges::any_of(ids, [](const FormerId& former) { return former.page > 1; })) {
    add({.version = 3});
  }
  for (vision::Reading reading{.version = 4};
       reading.instruction_sets_left_out < vision::kMostInstructionSets && add(reading);) {
    ++reading.instruction_sets_left_out;
  }
  static_assert(vision::kFeaturesVersion == 5, "every earlier version is read here");
  return ids;
}

std::optional<search::ImageId> id_in_place_of(const InputFile& file) {
  std::error_code ignored;
  return fs::exists(file.path, ignored) ? std::nullopt : search::ImageId::parse(file.path.string());
}

}  // namespace mosaic::app::client
