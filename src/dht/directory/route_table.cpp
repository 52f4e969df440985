#include "dht/directory/route_table.h"

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

RingOrder order_of(Range range) { return {static_cast<uint64_t>(range.first), range.depth}; }

// A fact without its holders.
constexpr size_t kGistBytes = sizeof(Key) + sizeof(Range::depth) + sizeof(Epoch);

struct Told {
  static std::optional<Told> parse(std::string_view fact) {
    ByteReader reader(fact);
    Told told{{reader.read<Key>(), reader.read<uint8_t>()}, reader.read<Epoch>(), {}};
    while (!reader.done() && told.holders.size() < kMaxRouteHolders) {
      told.holders.push_back(reader.read<PeerId>());
    }
    const Range range = told.range;
    const bool is_sound = reader.ok() && reader.done() && range.depth <= Range::kMaxDepth &&
                          range == Range::around(range.first, range.depth);
    return is_sound ? std::optional(told) : std::nullopt;
  }
  std::span<const PeerId> ids() const { return {holders.data(), holders.size()}; }

  Range range;
  Epoch epoch = 0;
  boost::container::static_vector<PeerId, kMaxRouteHolders> holders;
};

}  // namespace

RouteTable::RouteTable(Gossip& gossip) : gossip_(gossip) { gossip.add_topic(TopicId::routes, *this); }

std::span<const PeerId> RouteTable::holders(const RouteRow& row) const {
  if (row.holder_count <= row.few_holders.size()) {
    return {row.few_holders.data(), row.holder_count};
  }
  return many_holders_.at(row.range());
}

std::string RouteTable::fact(const RouteRow& row) const {
  std::string out;
  out.reserve(sizeof row);
  append(out, row.first);
  append(out, row.depth);
  append(out, row.epoch);
  out += bytes_of_all(holders(row));
  return out;
}

void RouteTable::merge(std::string_view fact) {
  if (const std::optional<Told> told = Told::parse(fact)) {
    learn(told->range, told->epoch, told->ids());
  }
}

std::optional<Surprise> RouteTable::surprise_in(std::string_view fact) const {
  const std::optional<Told> told = Told::parse(fact);
  if (!told || !is_news(told->range, told->epoch, told->ids())) {
    return std::nullopt;
  }
  const auto& [range, epoch, ids] = *told;
  const RouteRow* outer = deepest_around(range.first, range.depth);
  const bool widens = any_inside(range, [&](const RouteRow& row) { return row.epoch < told->epoch; });
  // Each split takes an epoch.
  if (outer != nullptr && !widens && epoch - outer->epoch <= kOrdinaryStep &&
      std::cmp_less_equal(range.depth - outer->depth, epoch - outer->epoch) &&
      std::ranges::find_first_of(ids, holders(*outer)) != ids.end()) {
    return std::nullopt;
  }
  return Surprise{
      range.first, std::string(fact.substr(0, kGistBytes)), {ids.begin(), ids.end()}, outer == nullptr && !widens};
}

Stance RouteTable::stance_on(std::string_view gist, Address /*teller*/) const {
  const std::optional<Told> told = Told::parse(gist);
  if (told && is_revoked({told->range, told->epoch})) {
    return Stance::denies;
  }
  if (!told || find(told->range.first) == nullptr) {
    return Stance::none;
  }
  return is_news(told->range, told->epoch, {}) ? Stance::denies : Stance::confirms;
}

bool RouteTable::any_inside(Range range, const std::function<bool(const RouteRow&)>& test) const {
  bool is_found = false;
  rows_.ascend({static_cast<uint64_t>(range.first), range.depth + 1}, [&](const RouteRow& row) {
    is_found = range.contains(row.first) && test(row);
    return range.contains(row.first) && !is_found;
  });
  return is_found;
}

void RouteTable::scan(Range places, const Visitor& visit) const {
  rows_.ascend({static_cast<uint64_t>(places.first), 0}, [&](const RouteRow& row) {
    const bool inside = places.contains(row.first);
    if (inside) {
      visit(fact(row));
    }
    return inside;
  });
}

bool RouteTable::is_news(Range range, Epoch epoch, std::span<const PeerId> ids) const {
  if (const RouteRow* outer = deepest_around(range.first, range.depth)) {
    // Rival routes of one epoch can only follow a forced recovery. Any rule will do, if all peers share it.
    const bool loses_tie = outer->depth == range.depth && !std::ranges::lexicographical_compare(holders(*outer), ids);
    if (outer->epoch > epoch || (outer->epoch == epoch && loses_tie)) {
      return false;
    }
  }
  return !covered(range, range.depth + 1, epoch) && !is_revoked({range, epoch});
}

bool RouteTable::revoke(RouteName name) {
  revoked_.insert(name);
  const RouteRow* row = rows_.find(order_of(name.range));
  if (row == nullptr || row->epoch != name.epoch) {
    return false;
  }
  erase(*row);
  covers_ring_ = false;
  highest_era_ = 0;
  rows_.ascend({}, [this](const RouteRow& left) {
    highest_era_ = std::max(highest_era_, era_of(left.epoch));
    return true;
  });
  return true;
}

bool RouteTable::learn(Range range, Epoch epoch, std::span<const PeerId> ids) {
  ids = ids.first(std::min(ids.size(), kMaxRouteHolders));
  if (!is_news(range, epoch, ids)) {
    return false;
  }
  const RouteRow* outer = deepest_around(range.first, range.depth);
  if (era_of(epoch) > era_of(outer != nullptr ? outer->epoch : 0)) {
    highest_era_ = std::max(highest_era_, era_of(epoch));
    if (on_later_era_) {
      on_later_era_();
    }
  }
  erase_older_inside(range, epoch);
  RouteRow row{range.first, epoch, range.depth, static_cast<uint8_t>(ids.size())};
  if (ids.size() <= row.few_holders.size()) {
    std::ranges::copy(ids, row.few_holders.begin());
  } else {
    many_holders_[range].assign(ids.begin(), ids.end());
  }
  rows_.put(row);
  shallowest_ = std::min(shallowest_, row.depth);
  gossip_.added(TopicId::routes, row.first, fact(row));
  if (watcher_ != nullptr) {
    watcher_->route_added(range, ids);
  }
  erase_if_covered_around(range);
  return true;
}

const RouteRow* RouteTable::deepest_around(Key key, uint8_t max_depth) const {
  while (max_depth >= shallowest_) {
    const RouteRow* before = rows_.before({static_cast<uint64_t>(key), max_depth + 1});
    if (before == nullptr || before->range().contains(key)) {
      return before;
    }
    // Any earlier row that reaches the key contains this one too.
    max_depth = std::countl_zero(static_cast<uint64_t>(before->first) ^ static_cast<uint64_t>(key));
    key = Range::around(key, max_depth).first;
  }
  return nullptr;
}

bool RouteTable::covered(Range range, uint8_t depth, Epoch epoch) const {
  Key next = range.first;
  bool whole = false;
  rows_.ascend({static_cast<uint64_t>(range.first), depth}, [&](const RouteRow& row) {
    if (row.first > next) {
      return false;
    }
    if (row.first == next && row.epoch >= epoch) {
      whole = row.range().last() == range.last();
      next = Key{static_cast<uint64_t>(row.range().last()) + 1};
    }
    return !whole;
  });
  return whole;
}

bool RouteTable::covers_ring() const {
  covers_ring_ = covers_ring_ || covered(Range{}, 0, 0);
  return covers_ring_;
}

void RouteTable::erase_older_inside(Range range, Epoch epoch) {
  std::vector<RouteRow> older;
  rows_.ascend(order_of(range), [&](const RouteRow& row) {
    const bool inside = range.contains(row.first);
    if (inside && (row.epoch < epoch || row.depth == range.depth)) {
      older.push_back(row);
    }
    return inside;
  });
  for (const RouteRow& row : older) {
    erase(row);
  }
}

// Rows further out were already hidden wherever the nearest one lies, so only that one can have lost its last key.
void RouteTable::erase_if_covered_around(Range range) {
  if (range.depth == 0) {
    return;
  }
  const auto depth = static_cast<uint8_t>(range.depth - 1);
  const RouteRow* outer = deepest_around(Range::around(range.first, depth).first, depth);
  if (outer != nullptr && covered(outer->range(), outer->depth + 1, 0)) {
    erase(*outer);
  }
}

void RouteTable::erase(RouteRow row) {
  gossip_.removed(TopicId::routes, row.first, fact(row));
  rows_.erase(row.order());
  if (watcher_ != nullptr) {
    watcher_->route_erased(row.range(), holders(row));
  }
  many_holders_.erase(row.range());
}

}  // namespace mosaic::dht
