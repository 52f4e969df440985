#include "storage/store_files.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <optional>
#include <stdexcept>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::storage {
namespace {

constexpr std::string_view kMagic = "MOSSTORE";
constexpr std::string_view kNamePrefix = "store-";
constexpr std::array<std::string_view, 4> kExtensions{"log", "postings", "values", "cells"};

std::string name_of(FileNumber number, FileKind kind) {
  return fmt::format("{}{:08}.{}", kNamePrefix, number, kExtensions[static_cast<size_t>(kind)]);
}

// Nothing if the header is damaged. That costs no data, since every part of a file has its own checksum.
std::optional<uint32_t> format_version_of(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.take(kMagic.size());
  const auto version = reader.read<uint32_t>();
  return bytes.starts_with(file_header(version)) ? std::optional(version) : std::nullopt;
}

}  // namespace

std::string file_header(uint32_t format_version) {
  std::string header(kMagic);
  append(header, format_version);
  append(header, static_cast<uint32_t>(hash64(header)));
  return header;
}

StoreFiles::StoreFiles(Disk& disk, const StoreOptions& options) : disk_(disk), options_(options) {
  for (const std::string& name : disk_.list()) {
    if (!name.starts_with(kNamePrefix)) {
      continue;
    }
    const std::shared_ptr<const MappedFile> mapping = disk_.map(name);
    if (mapping) {
      mapping->expect_scattered_reads();
    }
    const std::string_view bytes = mapping ? mapping->bytes() : std::string_view();
    if (const uint32_t version = format_version_of(bytes).value_or(0); version > kStoreFormatVersion) {
      throw std::runtime_error(
          fmt::format("{} was written by a newer Mosaic (store format {}, and this program reads up to {}). Nothing "
                      "was changed: run the newer program, or start this one with an empty data folder.",
                      name, version, kStoreFormatVersion));
    }
    FileNumber number = 0;
    std::from_chars(name.data() + kNamePrefix.size(), name.data() + name.size(), number);
    for (const FileKind kind : {FileKind::log, FileKind::postings, FileKind::values, FileKind::cells}) {
      if (name == name_of(number, kind)) {
        files_[number].kind = kind;
        resize(files_[number], bytes.size());
        avoid_number(number);
      }
    }
  }
  measure_disk();
}

std::vector<FileNumber> StoreFiles::logs() const {
  std::vector<FileNumber> numbers;
  for (const auto& [number, file] : files_) {
    if (file.kind == FileKind::log) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

std::shared_ptr<const StoredFile> StoreFiles::open(FileNumber number, FileKind kind) {
  const auto found = files_.find(number);
  if (found == files_.end() || found->second.kind != kind) {
    return nullptr;
  }
  File& file = found->second;
  if (std::shared_ptr<const StoredFile> held = file.reader.lock()) {
    return held;
  }
  const std::shared_ptr<const MappedFile> mapping = disk_.map(name_of(number, kind));
  if (!mapping || mapping->bytes().size() < kFileHeaderBytes) {
    return nullptr;
  }
  if (kind == FileKind::postings || kind == FileKind::values) {
    mapping->expect_scattered_reads();
  }
  auto opened =
      std::make_shared<const StoredFile>(StoredFile{number, mapping, mapping->bytes().substr(kFileHeaderBytes)});
  file.reader = opened;
  resize(file, mapping->bytes().size());
  return opened;
}

std::shared_ptr<AppendFile> StoreFiles::create(FileNumber number, FileKind kind, uint64_t expected_bytes) {
  std::shared_ptr<AppendFile> writer = disk_.create(name_of(number, kind));
  File& file = files_[number];
  file.kind = kind;
  file.writer = writer;
  file.reader.reset();
  resize(file, 0);
  count_append(number, kFileHeaderBytes + expected_bytes);
  writer->append_soon(file_header(kStoreFormatVersion));
  return writer;
}

void StoreFiles::count_append(FileNumber number, uint64_t bytes) {
  File& file = files_.at(number);
  resize(file, file.bytes + bytes);
  bytes_written_ += bytes;
}

void StoreFiles::remove(FileNumber number) {
  if (auto node = files_.extract(number)) {
    disk_.remove(name_of(number, node.mapped().kind));
    resize(node.mapped(), 0);
  }
}

std::vector<FileNumber> StoreFiles::unused() const {
  std::vector<FileNumber> numbers;
  for (const auto& [number, file] : files_) {
    if (file.unused()) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

void StoreFiles::remove_if_unused(std::span<const FileNumber> numbers) {
  for (const FileNumber number : numbers) {
    if (const auto file = files_.find(number); file != files_.end() && file->second.unused()) {
      remove(number);
    }
  }
}

void StoreFiles::measure_disk() {
  const uint64_t within_reach = used_bytes_ + disk_.free_bytes();
  limit_bytes_ = std::min(options_.max_disk_bytes, within_reach - std::min(within_reach, options_.min_free_bytes));
}

void StoreFiles::resize(File& file, uint64_t bytes) {
  used_bytes_ += bytes - file.bytes;
  file.bytes = bytes;
}

}  // namespace mosaic::storage
