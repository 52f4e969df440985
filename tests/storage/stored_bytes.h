// Edits the files of a store that is down.
#pragma once

#include "storage/segment.h"
#include "storage/value_file.h"
#include "tests/storage/list_in_memory.h"
#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {

struct SegmentBytes {
  std::span<char> all;
  FileNumber file = 0;
  SegmentTrailers trailers;
};

inline FileNumber number_of(const std::string& name) { return std::stoul(name.substr(name.find('-') + 1)); }

// Nothing unless a segment of today's format ends there.
inline std::optional<SegmentBytes> segment_ending(std::span<char> body, FileNumber number) {
  SegmentTrailers trailers{.sums = SumsTrailer{}};
  const std::string_view text(body.data(), body.size());
  const auto bytes = unseal(text.substr(text.size() - std::min(text.size(), trailers.sealed_bytes())), number);
  if (!bytes) {
    return std::nullopt;
  }
  ByteReader reader(*bytes);
  trailers = {reader.read<SumsTrailer>(), reader.read<SegmentTrailer>()};
  const auto file = std::make_shared<StoredFile>(number, std::make_shared<FileInMemory>(""), text);
  return SegmentBytes{body.last(Segment(file, text.size(), trailers, CellTree::untrained()).stored_bytes()), number,
                      trailers};
}

// Returns how many segments of today's format there were.
inline size_t edit_segments(StoreRig& rig, const std::function<void(const SegmentBytes&)>& edit) {
  size_t count = 0;
  simulated::MemoryDisk::Snapshot files = rig.host.disk().snapshot();
  for (const std::string& name : rig.files(".postings")) {
    std::string bytes = *files.at(name);
    std::span<char> body = std::span(bytes).subspan(kFileHeaderBytes);
    while (const std::optional<SegmentBytes> segment = segment_ending(body, number_of(name))) {
      edit(*segment);
      body = body.first(body.size() - segment->all.size());
      ++count;
    }
    files[name] = std::make_shared<const std::string>(std::move(bytes));
  }
  rig.host.disk().restore(files);
  return count;
}

// It ends where it did, and what it no longer needs lies unused before it.
inline void remove_sums(const SegmentBytes& segment) {
  const SumsTrailer sums = *segment.trailers.sums;
  const size_t later_bytes = (sums.hidden_count * sizeof(HiddenRow)) + (sums.settled_count * sizeof(SettledSegment)) +
                             ((sums.postings.table_size() + sums.tombstones.table_size()) * sizeof(BucketEnd)) +
                             segment.trailers.sealed_bytes();
  std::string older(segment.all.data(), segment.all.size() - later_bytes);
  append(older, segment.trailers.main);
  seal(older, older.size() - sizeof(SegmentTrailer), segment.file);
  std::ranges::copy(older, segment.all.last(older.size()).begin());
}

inline void turn_into_format_1(StoreRig& rig) {
  edit_segments(rig, remove_sums);
  simulated::MemoryDisk::Snapshot files = rig.host.disk().snapshot();
  for (const std::string& name : rig.files(".values")) {
    const StoredFile file{number_of(name), std::make_shared<FileInMemory>(""),
                          std::string_view(*files.at(name)).substr(kFileHeaderBytes)};
    dht::Batch directory;
    ASSERT_TRUE(ValueFile::read_directory(file, [&](const dht::Entry& entry, ValueExtent extent) {
      directory.add({entry.key, entry.name, entry.version, bytes_of(uint32_t{extent.size})});
    }));
    std::string bytes = file_header(1).append(file.body.data(), ValueDirectory::sealed_part_of(file).data());
    bytes += directory.bytes();
    seal(bytes, bytes.size() - directory.bytes().size(), file.number);
    append(bytes, static_cast<uint32_t>(directory.bytes().size() + kSealBytes));
    files[name] = std::make_shared<const std::string>(std::move(bytes));
  }
  rig.host.disk().restore(files);
}

inline void wipe_rows(const SegmentBytes& segment) {
  const SegmentTrailer& trailer = segment.trailers.main;
  std::ranges::fill(segment.all.first((trailer.posting_count * sizeof(PostingRow)) +
                                      (trailer.tombstone_count * sizeof(TombstoneRow))),
                    '\0');
}

}  // namespace mosaic::storage::testing
