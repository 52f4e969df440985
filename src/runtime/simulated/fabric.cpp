#include "runtime/simulated/fabric.h"

#include <array>
#include <utility>

#include "runtime/bytes.h"
#include "runtime/hash.h"
#include "runtime/relayed.h"

namespace mosaic::simulated {

void Fabric::set_all_links(Link link) {
  links_ = [link](Address, Address) { return link; };
}

void Fabric::partition(const std::vector<Address>& one_side, const std::vector<Address>& other_side) {
  for (const Address one : one_side) {
    for (const Address other : other_side) {
      block(one, other);
      block(other, one);
    }
  }
}

void Fabric::heal() {
  blocked_.clear();
  isolated_.clear();
}

bool Fabric::connected(Address from, Address to) const {
  const auto blocked = blocked_.find(from.packed());
  return (blocked == blocked_.end() || !blocked->second.contains(to.packed())) && !isolated_.contains(from.packed()) &&
         !isolated_.contains(to.packed());
}

Fabric::Lines Fabric::lines_of(Address near, Address far) const {
  const auto lines_at = [this](Address address) {
    const auto end = ends_.find(address.packed());
    return end == ends_.end() ? Lines() : end->second.lines;
  };
  const Lines lines = lines_at(near);
  return {.own = lines.own, .shared = lines.shared == lines_at(far).shared ? nullptr : lines.shared};
}

std::optional<Duration> Fabric::carry(Lines lines, Line::Way way, size_t bytes, Duration after) {
  std::optional<Duration> through = after;
  for (Line* line : way == Line::Way::up ? std::array{lines.own, lines.shared} : std::array{lines.shared, lines.own}) {
    if (line != nullptr && through) {
      through = line->carry(way, bytes, *through, random_);
    }
  }
  return through;
}

void Fabric::send(Address from, Address to, std::string_view datagrams, Duration after) {
  const Link link = links_ ? links_(from, to) : Link{};
  const Time departure = timeline_.now() + after;
  const std::array<uint64_t, 3> occasion = {from.packed(), to.packed(),
                                            static_cast<uint64_t>(departure.time_since_epoch().count())};
  const Duration on_link = link.delay + SeededRandom(hash64(bytes_of(occasion), seed_)).between({}, link.jitter);
  const Lines lines = lines_of(from, to);
  const size_t piece = piece_bytes_of(datagrams);
  for (size_t offset = 0; offset < datagrams.size(); offset += piece) {
    const std::string_view datagram = datagrams.substr(offset, piece);
    ++datagrams_sent_;
    bytes_sent_ += datagram.size();
    if ((filter_ && !filter_(from, to, datagram)) || !connected(from, to)) {
      continue;
    }
    const std::optional<Duration> on_lines = carry(lines, Line::Way::up, datagram.size(), after);
    if (!on_lines || random_.chance(link.loss)) {
      ++mishaps_.lost;
      continue;
    }
    const Time arrival = timeline_.now() + *on_lines + on_link;
    const auto late = [&] { return arrival + random_.between({}, link.straggler_delay); };
    const bool straggles = random_.chance(link.stragglers);
    mishaps_.late += straggles ? 1 : 0;
    launch(from, to, datagram, straggles ? late() : arrival);
    if (random_.chance(link.duplication)) {
      ++mishaps_.duplicated;
      launch(from, to, datagram, late());
    }
  }
}

void Fabric::launch(Address from, Address to, std::string_view datagram, Time arrival) {
  if (free_slots_.empty()) {
    free_slots_.push_back(in_flight_.size());
    in_flight_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  in_flight_[slot].from = from;
  in_flight_[slot].to = to;
  in_flight_[slot].bytes.assign(datagram);
  in_flight_[slot].past_lines = false;
  timeline_.schedule(arrival, [this, slot] { land(slot); });
}

void Fabric::land(size_t slot) {
  if (InFlight& datagram = in_flight_[slot]; !std::exchange(datagram.past_lines, true)) {
    const auto on_lines = carry(lines_of(datagram.to, datagram.from), Line::Way::down, datagram.bytes.size(), {});
    if (!on_lines) {
      ++mishaps_.lost;
      free_slots_.push_back(slot);
      return;
    }
    if (*on_lines > Duration::zero()) {
      timeline_.schedule(timeline_.now() + *on_lines, [this, slot] { land(slot); });
      return;
    }
  }
  std::swap(landing_, in_flight_[slot]);
  free_slots_.push_back(slot);
  if (const auto end = ends_.find(landing_.to.packed()); end != ends_.end()) {
    end->second.receiver(landing_.from, landing_.bytes);
  }
}

}  // namespace mosaic::simulated
