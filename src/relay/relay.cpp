#include "relay/relay.h"

#include <algorithm>
#include <ranges>

#include "relay/relay.pb.h"
#include "runtime/bytes.h"

namespace mosaic::relay {
namespace {

// How much unused quota can be saved up.
constexpr Duration kBurstTime = 1s;
// With the headers of IP and UDP.
constexpr size_t kBytesAroundADatagram = kRelayedExtraBytes + 28;
constexpr size_t kMostWaitingBytes = size_t{256} << 10;
// A reply that is dropped has cost the network its work, so replies go on credit, and hold up the next requests.
constexpr Duration kMostCredit = 1s;
constexpr Duration kLifeOfMissing = 1s;

}  // namespace

Relay::Relay(Clock& clock, SharedPort& port, transport::Rpc& rpc, const dht::PeerTable& peers, OpenPort open_port)
    : clock_(clock), port_(port), rpc_(rpc), peers_(peers), open_port_(std::move(open_port)) {
  port.set_relayed_receiver(std::bind_front(&Relay::pass_on, this));
  rpc.serve(kAskForSeat, [this](const transport::Request& request) {
    wire::SeatReply reply;
    reply.set_seat(give_seat(request));
    request.reply(reply.SerializeAsString());
  });
}

uint8_t Relay::give_seat(const transport::Request& request) {
  wire::SeatRequest asked;
  const bool has_thin_line = rpc_.upload_limit() != 0 && rpc_.upload_limit() < kQuotaBytesPerSecond;
  if (has_thin_line || !asked.ParseFromString(request.body) || asked.key().size() != sizeof(HopKey)) {
    return 0;
  }
  const auto key = ByteReader(asked.key()).read<HopKey>();
  const auto is_own = [&](const auto& entry) { return entry.second.client == request.from.incarnation; };
  std::erase_if(seats_, [&](const auto& entry) { return is_own(entry) && entry.second.key != key; });
  const auto own = std::ranges::find_if(seats_, is_own);
  const uint8_t number = own != seats_.end() ? own->first : add_seat(request.from, key, asked.sent());
  if (number != 0) {
    seats_.at(number).end.set_loosely(clock_.now() + kSeatLife, kSlackOfChores,
                                      [this, number] { seats_.erase(number); });
  }
  return number;
}

uint8_t Relay::add_seat(transport::Contact client, const HopKey& key, uint32_t sent) {
  const size_t of_host = std::ranges::count(seats_ | std::views::values, client.address.host,
                                            [](const Seat& seat) { return seat.address.host; });
  const bool is_busy = paid_at_ > clock_.now() - (kBurstTime / 2);
  std::unique_ptr<Network> port =
      seats_.size() < kSeats && of_host < kSeatsOfOneHost && !is_busy ? open_port_() : nullptr;
  if (!port) {
    return 0;
  }
  uint8_t number = 1;
  while (seats_.contains(number)) {
    ++number;
  }
  port->set_receiver(std::bind_front(&Relay::pass_back, this, number));
  Seat& seat = seats_.try_emplace(number, clock_).first->second;
  seat.client = client.incarnation;
  seat.key = key;
  seat.address = client.address;
  seat.newest = sent;
  seat.port = std::move(port);
  return number;
}

bool Relay::Seat::takes(uint32_t number) {
  if (number > newest) {
    taken <<= number - std::exchange(newest, number);
  }
  const uint32_t age = newest - number;
  if (age >= taken.size() || taken[age]) {
    return false;
  }
  taken.set(age);
  return true;
}

void Relay::pass_on(Address from, std::string_view bytes) {
  const auto found = seats_.find(Hop::claimed_seat(bytes));
  if (found == seats_.end()) {
    return;
  }
  Seat& seat = found->second;
  const std::optional<Hop> hop = Hop::open(bytes, seat.key);
  if (!hop || !seat.takes(hop->number)) {
    return;
  }
  if (hop->number == seat.newest) {
    seat.address = from;
  }
  if (!is_listed(hop->far_end)) {
    return;
  }
  if (seat.waiting_bytes >= kMostWaitingBytes) {
    ++counters_.over_quota;
    return;
  }
  seat.waiting.emplace_back(hop->far_end, hop->datagram);
  seat.waiting_bytes += hop->datagram.size() + kBytesAroundADatagram;
  if (!seat.next_send.pending()) {
    send_due(seat);
  }
}

// One datagram at a time, so that seats which wait take turns.
void Relay::send_due(Seat& seat) {
  if (clear_at(seat) <= clock_.now()) {
    const auto& [to, datagram] = seat.waiting.front();
    charge(seat, datagram.size());
    seat.port->send(to, datagram);
    seat.waiting_bytes -= datagram.size() + kBytesAroundADatagram;
    seat.waiting.pop_front();
  }
  if (!seat.waiting.empty()) {
    seat.next_send.set(clear_at(seat), [this, &seat] { send_due(seat); });
  }
}

void Relay::pass_back(uint8_t number, Address from, std::string_view datagram) {
  Seat& seat = seats_.at(number);
  if (datagram.size() > kMaxDatagramBytes || !is_listed(from)) {
    return;
  }
  if (clear_at(seat) > clock_.now() + kMostCredit) {
    ++counters_.over_quota;
    return;
  }
  charge(seat, datagram.size());
  std::string bytes;
  Hop{.seat = number, .far_end = from, .datagram = datagram}.append_to(bytes, seat.key);
  port_.send(seat.address, bytes);
}

void Relay::charge(Seat& seat, size_t bytes) {
  const Time now = clock_.now();
  bytes += kBytesAroundADatagram;
  const Duration cost = Duration(1s) * bytes / kQuotaBytesPerSecond;
  paid_at_ = std::max(paid_at_, now - kBurstTime) + cost;
  seat.paid_at = std::max(seat.paid_at, now - kBurstTime) + 2 * cost;
  counters_.bytes += bytes;
}

bool Relay::is_listed(Address address) {
  if (peers_.at_address(address)) {
    return true;
  }
  if (const Time now = clock_.now(); now >= missing_is_old_at_) {
    missing_is_old_at_ = now + kLifeOfMissing;
    missing_.clear();
    peers_.rows().ascend({}, [this](const dht::PeerRow& row) {
      if (!row.alive()) {
        missing_.push_back(row.info.address);
      }
      return true;
    });
    std::ranges::sort(missing_);
  }
  const bool is_missing = std::ranges::binary_search(missing_, address);
  counters_.unlisted += is_missing ? 0 : 1;
  return is_missing;
}

}  // namespace mosaic::relay
