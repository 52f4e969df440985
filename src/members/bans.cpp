#include "members/bans.h"

#include "members/packed.h"

namespace mosaic::members {
namespace {

template <typename T>
std::set<T> set_in(std::string_view bytes) {
  const auto values = list_in<T>(bytes);
  return {values.begin(), values.end()};
}

template <typename T>
std::string pack(const std::set<T>& values) {
  return pack_set<T>({values.begin(), values.end()});
}

}  // namespace

Bans Bans::of(const wire::Key& key, const Ledger& ledger) {
  Bans bans{set_in<OrderId>(key.expulsions()), set_in<Dismissed>(key.spared()), set_in<Dismissed>(key.cut())};
  std::erase_if(bans.expulsions, [&](const OrderId& id) { return !ledger.expulsions().contains(id); });
  return bans;
}

void Bans::write_to(wire::Key& key) const {
  key.set_expulsions(pack(expulsions));
  key.set_spared(pack(spared));
  key.set_cut(pack(cut));
}

std::set<dht::PeerId> Bans::dismissed_peers() const {
  std::set<dht::PeerId> peers;
  for (const auto* holders : {&spared, &cut}) {
    std::ranges::transform(*holders, std::inserter(peers, peers.end()), &Dismissed::peer);
  }
  return peers;
}

bool Bans::spares(const MemberId& member) const {
  const auto found = spared.lower_bound({.standing = {.member = member}});
  return found != spared.end() && found->standing.member == member;
}

bool Bans::shuts_out(const Dismissed& holder, const Ledger& ledger) const {
  return !spares(holder.standing.member) && std::ranges::any_of(ledger.expulsions(), [&](const auto& order) {
    return expulsions.contains(order.first) && ledger.is_ended_by(order.second.expulsion(), holder.standing);
  });
}

bool Bans::is_complete(const Ledger& ledger) const {
  return std::ranges::includes(expulsions, ledger.expulsions() | std::views::keys);
}

bool Bans::covers(const Bans& other, const Ledger& ledger) const {
  return std::ranges::includes(expulsions, other.expulsions) &&
         std::ranges::none_of(spared, [&](const Dismissed& holder) { return other.shuts_out(holder, ledger); });
}

Bans Bans::joined_with(const Bans& other, const Ledger& ledger) const {
  Bans joined;
  for (const Bans* side : {this, &other}) {
    joined.expulsions.insert(side->expulsions.begin(), side->expulsions.end());
    joined.cut.insert(side->cut.begin(), side->cut.end());
    for (const Dismissed& holder : side->spared) {
      (shuts_out(holder, ledger) || other.shuts_out(holder, ledger) ? joined.cut : joined.spared).insert(holder);
    }
  }
  return joined;
}

}  // namespace mosaic::members
