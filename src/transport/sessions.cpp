#include "transport/sessions.h"

#include <algorithm>
#include <bit>
#include <vector>

namespace mosaic::transport {
namespace {

constexpr uint64_t kNumbersInEra = uint64_t{1} << 24;
constexpr std::chrono::seconds kEraLength = 8s;

uint64_t start_of_era(uint64_t sequence) { return sequence - (sequence % kNumbersInEra); }

}  // namespace

uint64_t Sessions::next_to(Incarnation peer) {
  const auto era = static_cast<uint64_t>(std::max<int64_t>(clock_.calendar_time().time_since_epoch() / kEraLength, 0));
  Session& session = session_with(peer);
  session.next_to_send = std::max(session.next_to_send, era * kNumbersInEra);
  return session.next_to_send++;
}

Sessions::Verdict Sessions::accept_from(Incarnation peer, uint64_t sequence) {
  if (sequence < acceptable_from(peer)) {
    return Verdict::past_era;
  }
  Session& session = session_with(peer);
  if (sequence < start_of_era(session.highest_seen)) {
    return Verdict::past_era;  // Making room for this session raised the floor.
  }
  if (sequence > session.highest_seen) {
    const uint64_t expected = std::max(session.highest_seen + 1, start_of_era(sequence));
    missing_ += session.seen.any() ? static_cast<int64_t>(std::min(sequence - expected, session.seen.size())) : 0;
    session.seen <<= sequence - session.highest_seen;
    session.highest_seen = sequence;
    session.next_to_send = std::max(session.next_to_send, start_of_era(sequence));
  }
  const uint64_t age = session.highest_seen - sequence;
  if (age >= session.seen.size() || session.seen[age]) {
    return Verdict::repeated;
  }
  session.seen[age] = true;
  missing_ -= age > 0 ? 1 : 0;
  return Verdict::fresh;
}

uint64_t Sessions::acceptable_from(Incarnation peer) const {
  return start_of_era(sessions_.get(peer, {.next_to_send = floor_, .highest_seen = floor_}).highest_seen);
}

int Sessions::recent_gaps_from(Incarnation peer) const {
  const uint64_t seen = (sessions_.get(peer, {}).seen & std::bitset<128>(UINT32_MAX)).to_ullong();
  return std::max(std::popcount(seen & ~(seen >> 1)) - 1, 0);
}

void Sessions::catch_up(Incarnation peer, uint64_t sequence) {
  Session& session = session_with(peer);
  session.next_to_send = std::max(session.next_to_send, start_of_era(sequence));
}

Sessions::Session& Sessions::session_with(Incarnation peer) {
  auto& part = sessions_.part_for(peer);
  if (const auto session = part.find(peer); session != part.end()) {
    return session->second;
  }
  if (part.size() >= most_in_part_) {
    forget_older_half(part);
  }
  return part[peer] = {.next_to_send = floor_, .highest_seen = floor_};
}

void Sessions::forget_older_half(PeerMap<Incarnation, Session>::Part& part) {
  std::vector<uint64_t> numbers;
  numbers.reserve(part.size());
  for (const auto& [peer, session] : part) {
    numbers.push_back(session.next_to_send);
  }
  const auto median = numbers.begin() + static_cast<ptrdiff_t>(numbers.size() / 2);
  std::ranges::nth_element(numbers, median);
  floor_ = std::max(floor_, start_of_era(*median) + kNumbersInEra);
  erase_if(part, [this](const auto& entry) { return entry.second.next_to_send < floor_; });
}

}  // namespace mosaic::transport
