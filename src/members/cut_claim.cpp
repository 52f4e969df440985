#include "members/cut_claim.h"

#include "members/packed.h"

namespace mosaic::members {
namespace {

using Status = dht::WriteResult::Status;

constexpr dht::Key kKey{0};
constexpr std::string_view kName(&kCutClaimKind, 1);

}  // namespace

void guard_cut_claims(dht::Dht& dht, storage::DiskStore& store) {
  dht.add_write_guard([&store](const dht::Entry& entry) -> std::optional<std::string> {
    const auto stored = entry.name == kName ? store.get(entry.key, kName) : std::nullopt;
    if (!stored ||
        (ByteReader(entry.value).read<dht::Version>() == stored->version && entry.version > stored->version)) {
      return std::nullopt;
    }
    return std::string(stored->value).replace(0, sizeof(dht::Version), bytes_of(stored->version));
  });
}

Task<Claiming> claim_cut(dht::Dht* dht, CutClaim* last, std::set<dht::PeerId> holders, Time deadline) {
  const std::string value =
      std::string(bytes_of(last->version)) + pack_set<dht::PeerId>({holders.begin(), holders.end()});
  dht::WriteResult result{.status = Status::epoch_over};
  while (result.status == Status::epoch_over) {
    const std::optional<dht::Version> version = co_await dht->take_version(kKey, deadline);
    if (!version) {
      co_return Claiming::busy;
    }
    dht::Batch claim;
    claim.add({kKey, kName, *version, value});
    result = co_await dht->write(std::move(claim), {.deadline = deadline, .only_in_epoch = dht::epoch_of(*version)});
  }
  if (result.refusals.empty()) {
    co_return result.status == Status::saved ? Claiming::won : Claiming::busy;
  }
  ByteReader stored(result.refusals.front().reason);
  last->version = stored.read<dht::Version>();
  const auto ids = list_in<dht::PeerId>(stored.rest());
  last->holders = {ids.begin(), ids.end()};
  co_return Claiming::overtaken;
}

}  // namespace mosaic::members
