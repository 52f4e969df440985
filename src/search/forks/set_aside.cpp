#include "search/forks/set_aside.h"

#include <fmt/core.h>

#include <regex>

#include "runtime/hash.h"
#include "search/archive/archive_file.h"
#include "search/archive/export.h"
#include "search/forks/traces.h"

namespace mosaic::search {
namespace {

constexpr uint64_t kPieceBytes = uint64_t{8} << 20;
// Entries looked at before searches get a turn.
constexpr size_t kEntriesPerTurn = 1024;

Task<std::string> archive_of(Clock* clock, storage::DiskStore* store, dht::Range piece, uint32_t lineage) {
  ArchiveWriter writer;
  std::string file = ArchiveWriter::begin();
  for (std::optional<ExportCursor> from = ExportCursor{.key = piece.first}; from;) {
    ExportPage page = export_page(*store, lineage, *from, piece.last());
    for (const CopiedItem& item : page.items) {
      file += writer.add(item);
    }
    from = std::move(page.next);
    co_await Sleep(*clock, 0s);
  }
  co_return file + writer.end();
}

Task<std::string> traces_of(Clock* clock, storage::DiskStore* store, dht::Range piece) {
  dht::Batch traces;
  for (std::optional<ExportCursor> next = ExportCursor{.key = piece.first}; next;) {
    const ExportCursor from = *std::exchange(next, std::nullopt);
    size_t seen = 0;
    store->scan(from.key, from.name, piece.last(), [&](const dht::Entry& entry) {
      if (seen++ == kEntriesPerTurn) {
        next = {entry.key, std::string(entry.name)};
      } else {
        add_trace(entry, traces);
      }
      return !next;
    });
    co_await Sleep(*clock, 0s);
  }
  co_return std::string(bytes_of(hash64(traces.bytes()))) + traces.bytes();
}

}  // namespace

std::string SetAsideFile::name() const {
  return fmt::format("set-aside-{:016x}-{}-{:016x}.{}", static_cast<uint64_t>(range.first), range.depth, number,
                     kind == Kind::records ? "records" : "traces");
}

std::optional<SetAsideFile> SetAsideFile::named(const std::string& name) {
  static const std::regex kPattern(R"(set-aside-([0-9a-f]{16})-([1-3]?\d|40)-([0-9a-f]{16})\.(records|traces))");
  std::smatch parts;
  if (!std::regex_match(name, parts, kPattern)) {
    return std::nullopt;
  }
  return SetAsideFile{parts[4] == "records" ? Kind::records : Kind::traces,
                      {dht::Key{std::stoull(parts[1], nullptr, 16)}, static_cast<uint8_t>(std::stoi(parts[2]))},
                      std::stoull(parts[3], nullptr, 16)};
}

dht::Range next_piece_of(const storage::DiskStore& store, dht::Range range) {
  while (store.bytes_in(range) > kPieceBytes && range.depth < dht::Range::kMaxDepth) {
    range = store.bytes_in(range.lower_half()) > 0 ? range.lower_half() : range.upper_half();
  }
  return range;
}

Task<std::optional<SetAsideFile>> set_aside(Runtime* runtime, storage::DiskStore* store, SetAsideFile::Kind kind,
                                            dht::Range piece, uint32_t lineage) {
  const SetAsideFile file{kind, piece, runtime->random()};
  Task<std::string> contents = kind == SetAsideFile::Kind::records ? archive_of(&runtime->clock, store, piece, lineage)
                                                                   : traces_of(&runtime->clock, store, piece);
  std::string bytes = co_await contents;
  const bool is_saved = co_await runtime->disk.replace(file.name(), std::move(bytes));
  co_return is_saved ? std::optional(file) : std::nullopt;
}

std::optional<dht::Batch> read_traces(std::string_view file) {
  ByteReader reader(file);
  const auto checksum = reader.read<uint64_t>();
  return checksum == hash64(reader.rest()) ? dht::Batch::parse(std::string(reader.rest())) : std::nullopt;
}

}  // namespace mosaic::search
