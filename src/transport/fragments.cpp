#include "transport/fragments.h"

#include <utility>

#include "runtime/bytes.h"
#include "runtime/check.h"

namespace mosaic::transport {

Outgoing::Outgoing(std::string body) : body_(std::move(body)) {
  check(body_.size() <= kMaxMessageBytes, "a message has at most kMaxMessageBytes");
  carried_by_.assign(std::max<size_t>((body_.size() + kFragmentBytes - 1) / kFragmentBytes, 1), kDue);
}

bool Outgoing::has_due() const { return carried_by_.find(kDue) != std::u16string::npos; }

void Outgoing::send_burst(Channel& channel, Contact to, Frame frame) {
  size_t next = carried_by_.find(kDue);
  if (next == std::u16string::npos || bursts_sent_ + 1 == kEveryBurst) {
    return;
  }
  frame.burst = ++bursts_sent_;
  frame.fragments = carried_by_.size();
  for (size_t sent = 1; frame.ends_burst == 0; ++sent) {
    const size_t fragment = std::exchange(next, carried_by_.find(kDue, next + 1));
    carried_by_[fragment] = frame.burst;
    channel.counters().datagrams_resent += fragment < fragments_ever_sent_ ? 1 : 0;
    fragments_ever_sent_ = std::max(fragments_ever_sent_, fragment + 1);
    frame.fragment = fragment;
    frame.ends_burst = next == std::u16string::npos || sent == kBurstFragments ? 1 : 0;
    channel.send(to, frame, std::string_view(body_).substr(fragment * kFragmentBytes, kFragmentBytes));
  }
}

bool Outgoing::take_receipt(const Frame& receipt, std::string_view arrived) {
  const auto fragments = ByteReader(arrived).read<FragmentSet>();
  const bool is_news = std::exchange(last_receipt_, fragments) != fragments;
  for (size_t fragment = 0; fragment < carried_by_.size(); ++fragment) {
    if (!fragments.contains(fragment) && carried_by_[fragment] != kDue && carried_by_[fragment] <= receipt.burst) {
      carried_by_[fragment] = kDue;
      if (!is_news) {
        break;
      }
    }
  }
  return is_news;
}

void Outgoing::probe() {
  size_t end = carried_by_.size();
  while (end > 0 && last_receipt_.contains(end - 1)) {
    --end;
  }
  if (!has_due()) {
    carried_by_[(end > 0 ? end : carried_by_.size()) - 1] = kDue;
  }
}

void Outgoing::start_again() {
  carried_by_.assign(carried_by_.size(), kDue);
  last_receipt_ = {};
}

bool Incoming::add(const Frame& frame, std::string_view payload) {
  if (frame.fragments != fragments_ || frame.edition != edition_) {
    *this = {};
    edition_ = frame.edition;
    fragments_ = missing_ = frame.fragments;
    if (fragments_ > 1) {
      body_.reserve(fragments_ * kFragmentBytes);
    }
  }
  if (arrived_.contains(frame.fragment)) {
    return false;
  }
  arrived_.insert(frame.fragment);
  --missing_;
  const size_t offset = frame.fragment * kFragmentBytes;
  if (body_.size() < offset) {
    body_.resize(offset);
  }
  body_.replace(offset, payload.size(), payload);
  return true;
}

std::string_view Incoming::receipt() const { return bytes_of(arrived_); }

}  // namespace mosaic::transport
