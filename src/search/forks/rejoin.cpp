#include "search/forks/rejoin.h"

#include <array>

#include "dht/consensus/lineage.h"
#include "search/forks/set_aside.h"

namespace mosaic::search {
namespace {

constexpr auto kMarkFile = "rejoining";
// With any of these, the new peer would call the old ones, or bring their words or their founding along.
constexpr std::array kFilesOfThePast = {"addresses", "vocabulary", "founding-roster"};

Task<bool> accepts(transport::Rpc* rpc, Address contact) {
  const transport::CallOptions options{.timeout = dht::Lineage::kTimeToMeetKin};
  co_return (co_await rpc->call({contact}, dht::method::kProbe, {}, options)).has_value();
}

// A crash can bring back a file that was only removed.
Task<bool> erase(Disk* disk, std::string name) {
  const bool is_empty = co_await disk->replace(name, {});
  if (is_empty) {
    disk->remove(name);
  }
  co_return is_empty;
}

struct [[gnu::packed]] Mark {
  uint32_t lineage = 0;
  // No piece is wider than the widest range that the peer had, so its hand-in concerns few of a large network's.
  uint8_t least_depth = 0;
};

Mark mark_for(dht::Dht& dht) {
  const std::vector<dht::RangeStatus> held = dht.status().ranges;
  const auto depth_of = [](const dht::RangeStatus& status) { return status.range.depth; };
  return {dht.lineage().digest(), held.empty() ? uint8_t{0} : depth_of(std::ranges::min(held, {}, depth_of))};
}

std::optional<Mark> read_mark(Disk& disk) {
  const std::shared_ptr<const MappedFile> file = disk.map(kMarkFile);
  if (!file || file->bytes().empty()) {
    return std::nullopt;
  }
  ByteReader reader(file->bytes());
  return Mark{reader.read<uint32_t>(), reader.read<uint8_t>()};
}

std::optional<dht::Key> first_key(storage::DiskStore& store) {
  std::optional<dht::Key> first;
  store.scan({}, {}, dht::Range().last(), [&first](const dht::Entry& entry) {
    first = entry.key;
    return false;
  });
  return first;
}

}  // namespace

Task<bool> begin_rejoining_if_refused(Runtime* runtime, transport::Rpc* rpc, dht::Dht* dht,
                                      std::vector<Address> contacts, std::function<bool()> is_parted) {
  for (const dht::Lineage& lineage = dht->lineage();;) {
    std::vector<Task<bool>> knocks;
    std::ranges::transform(contacts, std::back_inserter(knocks), [rpc](Address one) { return accepts(rpc, one); });
    const std::vector<bool> accepted = co_await when_all(runtime->clock, std::move(knocks));
    if (std::ranges::any_of(accepted, std::identity())) {
      runtime->log.info("a peer of the invite accepts this folder, so it keeps its data");
      co_return false;
    }
    const bool is_refused = lineage.is_refused_by_a_contact() || lineage.is_outcast() || is_parted();
    if (is_refused && co_await runtime->disk.replace(kMarkFile, std::string(bytes_of(mark_for(*dht))))) {
      co_return true;
    }
    co_await Sleep(runtime->clock, 1s);
  }
}

std::optional<uint32_t> lineage_being_left(Disk& disk) {
  const std::optional<Mark> mark = read_mark(disk);
  return mark ? std::optional(uint32_t{mark->lineage}) : std::nullopt;
}

Task<bool> finish_rejoining(Runtime* runtime, storage::DiskStore* store, uint32_t lineage) {
  const uint8_t least_depth = read_mark(runtime->disk).value_or(Mark()).least_depth;
  while (const std::optional<dht::Key> key = first_key(*store)) {
    const dht::Range piece = next_piece_of(*store, dht::Range::around(*key, least_depth));
    if (!co_await set_aside(runtime, store, SetAsideFile::Kind::records, piece, lineage)) {
      co_return false;
    }
    store->drop(piece);
  }
  // What is damaged shows in no scan.
  store->drop({});
  while (!store->notes().empty()) {
    store->put_note(std::string(store->notes().begin()->first), {});
  }
  if (!co_await store->sync()) {
    co_return false;
  }
  for (const char* name : kFilesOfThePast) {
    if (!co_await erase(&runtime->disk, name)) {
      co_return false;
    }
  }
  co_return co_await erase(&runtime->disk, kMarkFile);
}

}  // namespace mosaic::search
