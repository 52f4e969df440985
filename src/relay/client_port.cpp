#include "relay/client_port.h"

#include <algorithm>

namespace mosaic::relay {
namespace {

// A lone datagram may be a receipt, which nobody answers.
constexpr size_t kSendsThatDrawAReply = 3;
// Beside the hop. Enough for a reply from across an ocean.
constexpr Duration kSilence = 500ms;
// A few searches or publishes.
constexpr size_t kMostUnansweredBytes = size_t{256} << 10;
// By then its call has sent it again, or ended.
constexpr Duration kLongestWait = 2s;

}  // namespace

ClientPort::ClientPort(Clock& clock, Network& port) : SharedPort(port), clock_(clock) {
  set_relayed_receiver([this](Address /*from*/, std::string_view bytes) { receive(bytes); });
}

void ClientPort::use(Seat seat) {
  if (seat_ && seat_->key != seat.key) {
    former_key_ = seat_->key;
  }
  const bool is_renewal = seat_ && seat_->key == seat.key && seat_->number == seat.number;
  seat_ = seat;
  if (!is_renewal) {
    stop_waiting();
  }
}

void ClientPort::send_directly() {
  if (seat_) {
    former_key_ = std::exchange(seat_, std::nullopt)->key;
  }
  stop_waiting();
}

// The transport takes no datagram twice, so one that did arrive does no harm.
void ClientPort::stop_waiting() {
  is_waiting_ = false;
  silence_.cancel();
  unanswered_bytes_ = 0;
  const SendTogether together(*this);
  for (const Sent& sent : std::exchange(unanswered_, {})) {
    if (clock_.now() < sent.at + kLongestWait) {
      send(sent.to, sent.datagrams);
    }
  }
}

void ClientPort::send(Address to, std::string_view datagrams) {
  is_waiting_ = is_waiting_ || (!seat_ && guide_.must_wait && guide_.must_wait());
  if (std::ranges::count(exempt_, to) > 0 || (seat_ ? to == seat_->relay.address : !is_waiting_)) {
    SharedPort::send(to, datagrams);
    return;
  }
  note_unanswered(to, datagrams);
  if (seat_) {
    std::string hops;
    for_each_datagram(datagrams, [&](std::string_view datagram) {
      const Hop hop{.seat = seat_->number, .far_end = to, .number = ++relayed_datagrams_, .datagram = datagram};
      hop.append_to(hops, seat_->key);
    });
    SharedPort::send(seat_->relay.address, hops);
  }
}

void ClientPort::note_unanswered(Address to, std::string_view datagrams) {
  unanswered_.push_back({clock_.now(), to, std::string(datagrams)});
  for (unanswered_bytes_ += datagrams.size(); unanswered_bytes_ > kMostUnansweredBytes; unanswered_.pop_front()) {
    unanswered_bytes_ -= unanswered_.front().datagrams.size();
  }
  if (seat_ && unanswered_.size() >= kSendsThatDrawAReply && !silence_.pending()) {
    silence_.set(clock_.now() + kSilence + seat_->round_trip, [this] {
      const Seat lost = *std::exchange(seat_, std::nullopt);
      former_key_ = lost.key;
      is_waiting_ = true;
      guide_.on_silence(lost.relay.address);
    });
  }
}

void ClientPort::receive(std::string_view bytes) {
  std::optional<Hop> hop = seat_ ? Hop::open(bytes, seat_->key) : std::nullopt;
  if (hop && hop->number == 0) {
    silence_.cancel();
    unanswered_.clear();
    unanswered_bytes_ = 0;
  } else if (former_key_) {
    hop = Hop::open(bytes, *former_key_);
  }
  if (hop && hop->number == 0) {
    deliver(hop->far_end, hop->datagram);
  }
}

}  // namespace mosaic::relay
