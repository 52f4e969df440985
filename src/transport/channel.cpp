#include "transport/channel.h"

#include <fmt/core.h>

#include "runtime/bytes.h"
#include "transport/fragments.h"

namespace mosaic::transport {
namespace {

constexpr Duration kWarningInterval = 60s;

bool well_formed(const Frame& frame, std::string_view payload) {
  if (index_of(frame.priority) >= kPriorities) {
    return false;
  }
  switch (frame.kind) {
    case FrameKind::request:
    case FrameKind::reply:
      return frame.fragment < frame.fragments && frame.fragments <= kMaxFragments &&
             (frame.fragment + 1 == frame.fragments || payload.size() == kFragmentBytes) &&
             (frame.fragment * kFragmentBytes) + payload.size() <= kMaxMessageBytes;
    case FrameKind::request_receipt:
    case FrameKind::reply_receipt:
      return payload.size() == sizeof(FragmentSet);
    case FrameKind::hello:
      return payload.size() == sizeof(uint64_t);
    case FrameKind::busy:
      return payload.empty();
    case FrameKind::callee_lineage:
    case FrameKind::caller_lineage:
    case FrameKind::other_level:
      return true;
  }
  return false;
}

bool is_from_caller(const Frame& frame) {
  return frame.kind == FrameKind::request || frame.kind == FrameKind::reply_receipt;
}

bool awaits_answer(const Frame& frame) { return is_from_caller(frame) && frame.ends_burst != 0; }

// A peer whose disk has stalled falls silent and is replaced, which is the only end to the writes that wait for that
// disk. Only its own searches go on, since they need no disk and promise nobody anything.
bool passes_a_stall(const Frame& frame, bool is_outgoing) {
  return frame.priority == Priority::search && is_from_caller(frame) == is_outgoing;
}

}  // namespace

Channel::Channel(Runtime& runtime, const NetworkSecret& secret, Keyring* keyring, Address self, CongestionMeter& meter,
                 Receiver receiver)
    : runtime_(runtime),
      keyring_(keyring),
      self_{.address = self,
            .incarnation =
                keyring != nullptr ? keyring->incarnation() : Incarnation{std::max<uint64_t>(runtime.random(), 1)}},
      meter_(meter),
      receiver_(std::move(receiver)),
      shared_clock_(runtime.clock),
      cipher_(secret),
      sessions_(runtime.clock),
      upload_limit_(runtime.clock, [this](const UploadLimit::Waiting& waiting) {
        const Incarnation to = waiting.to.incarnation;
        add_to_batch(to, sessions_.next_to(to), waiting.frame, waiting.payload);
        flush(waiting.to.address);
      }) {
  runtime.network.set_receiver([this](Address source, std::string_view datagram) { receive(source, datagram); });
}

void Channel::send(Contact to, Frame frame, std::string_view payload) {
  if (runtime_.disk.has_stalled() && !passes_a_stall(frame, /*is_outgoing=*/true)) {
    return;
  }
  if (upload_limit_.applies_to(frame)) {
    upload_limit_.add(to, frame, payload);
    return;
  }
  upload_limit_.note_exempt(payload.size());
  add_to_batch(to.incarnation, sessions_.next_to(to.incarnation), frame, payload);
  if (frame.ends_burst != 0) {
    flush(to.address);
  }
}

bool Channel::admits(size_t message_bytes, uint8_t method) {
  if (message_bytes <= kMaxMessageBytes) {
    return true;
  }
  ++counters_.messages_too_large;
  if (const Time now = runtime_.clock.now(); now >= next_size_warning_) {
    next_size_warning_ = now + kWarningInterval;
    runtime_.log.warn(fmt::format("a call of method {} fails, since a message of {} bytes is over the limit of {}",
                                  method, message_bytes, kMaxMessageBytes));
  }
  return false;
}

void Channel::ask_for_version(Address silent) {
  if (versions_ != nullptr) {
    versions_->ask(runtime_.network, silent);
  }
  if (keyring_ != nullptr) {
    keyring_->note_silence(silent);
  }
}

std::optional<std::string> Channel::version_mismatch() const {
  std::optional<std::string> of_levels = levels_ != nullptr ? levels_->mismatch() : std::nullopt;
  return of_levels || versions_ == nullptr ? of_levels : versions_->mismatch();
}

void Channel::add_to_batch(Incarnation to, uint64_t sequence, Frame frame, std::string_view payload) {
  frame.host = self_.address.host;
  frame.port = self_.address.port;
  frame.levels = levels_ != nullptr ? levels_->stamp() : LevelStamp();
  frame.lineage = lineage_digest();
  frame.unconfirmed = lineage_ != nullptr && !lineage_->is_confirmed() ? 1 : 0;
  const CongestionMeter::Report report = meter_.report();
  const Duration held_back = upload_limit_.backlog(Priority::search);
  frame.queue = queue_code(report.queue + held_back);
  frame.strain = strain_code(report.strain + meter_.pressure().strain_of(held_back, 0us));
  frame.lateness = report.lateness ? std::max<uint8_t>(strain_code(*report.lateness), 1) : 0;
  frame.level = static_cast<uint8_t>(std::lround(meter_.pressure().level_to_tell() * kCodesInAStep));
  frame.reach = queue_code(meter_.line().own_reach());
  frame.sent_at = shared_clock_.now();
  const size_t start = batch_.size();
  const Envelope envelope{.sender = self_.incarnation, .receiver = to, .sequence = sequence};
  frame.papers = keyring_ != nullptr ? sample_of(keyring_->digest(), frame.call) : 0;
  head_.resize(sizeof frame);
  if (rider_ != nullptr && !upload_limit_.applies_to(frame)) {
    rider_->board(std::min(kFragmentBytes - payload.size(), Rider::kMostBytes), head_);
  }
  frame.rider_bytes = head_.size() - sizeof frame;
  head_.replace(0, sizeof frame, bytes_of(frame));
  if (keyring_ != nullptr) {
    keyring_->seal(envelope, head_, payload, batch_);
  } else {
    cipher_.seal(envelope, head_, payload, batch_);
  }
  if (frame.patient != 0) {
    batch_[start] = static_cast<char>(patient_mark(batch_.size() - start));
  }
  Traffic& sent = counters_.sent[index_of(frame.priority)];
  ++sent.datagrams;
  ++counters_.datagrams_by_method[frame.method];
  sent.bytes += batch_.size() - start;
}

void Channel::flush(Address to) {
  runtime_.network.send(to, batch_);
  if (on_sent_) {
    on_sent_(to, batch_.size() + (kIpAndUdpHeaderBytes * (1 + ((batch_.size() - 1) / kMaxDatagramBytes))));
  }
  batch_.clear();
}

void Channel::receive(Address source, std::string_view datagram) {
  const std::optional<Cipher::Opened> opened = keyring_ != nullptr ? keyring_->open(datagram) : cipher_.open(datagram);
  if (!opened && ((keyring_ != nullptr && keyring_->receive(source, datagram)) ||
                  (versions_ != nullptr && versions_->receive(runtime_.network, source, datagram)))) {
    return;
  }
  ByteReader reader(opened ? opened->text : std::string_view());
  auto frame = reader.read<Frame>();
  const std::string_view rider = reader.take(frame.rider_bytes);
  const bool is_from_guest = opened && is_guest(opened->envelope.sender);
  if (!reader.ok() || is_patient(datagram) != (frame.patient != 0) || !well_formed(frame, reader.rest()) ||
      (is_from_guest && !is_from_caller(frame) && frame.kind != FrameKind::caller_lineage)) {
    ++counters_.datagrams_rejected;
    return;
  }
  if (runtime_.disk.has_stalled() && !passes_a_stall(frame, /*is_outgoing=*/false)) {
    return;
  }
  if (is_from_guest) {
    frame.levels.open = 0;
  }
  if (frame.host == 0 || is_from_guest) {
    frame.host = source.host;
    frame.port = source.port;
  }
  if (!accept(opened->envelope, frame, reader.rest())) {
    return;
  }
  const Contact from{.address = frame.sender(), .incarnation = opened->envelope.sender};
  if (frame.kind == FrameKind::callee_lineage || frame.kind == FrameKind::caller_lineage) {
    compare_lineages(from, frame, reader.rest());
    return;
  }
  // A hello tells only whom to ask, and may be a replay.
  if (frame.kind != FrameKind::hello && frame.lineage != lineage_digest()) {
    if (awaits_answer(frame)) {
      state_lineage(from, FrameKind::callee_lineage, frame);
    }
    return;
  }
  // After the lineage, since another past's level is not this one's.
  if (frame.kind != FrameKind::hello && !pass_level_check(from, frame, reader.rest())) {
    return;
  }
  if (frame.kind != FrameKind::hello && lineage_ != nullptr && !is_from_guest) {
    lineage_->note_kin(frame.unconfirmed == 0);
  }
  if (frame.kind == FrameKind::reply && keyring_ != nullptr) {
    keyring_->note_answer(from.address, frame.papers == sample_of(keyring_->digest(), frame.call));
  }
  if (!is_from_guest) {
    shared_clock_.hear(from, frame.sent_at);
  }
  frame.sent_at = std::clamp(frame.sent_at, Duration::zero(), shared_clock_.now());
  if (frame.ends_burst != 0 && frame.kind != FrameKind::hello) {
    tell_meter(from, frame);
  }
  if (rider_ != nullptr && !rider.empty() && !is_from_guest && frame.kind != FrameKind::hello) {
    rider_->alight(from.address, rider, frame.kind == FrameKind::request ? std::optional(age_of(frame)) : std::nullopt);
  }
  Traffic& received = counters_.received[index_of(frame.priority)];
  ++received.datagrams;
  received.bytes += datagram.size();
  receiver_(from, frame, reader.rest());
}

void Channel::tell_meter(Contact from, const Frame& frame) {
  if (frame.kind == FrameKind::request) {
    meter_.pressure().count(frame.priority);
  }
  // A guest could shut every door.
  if (!is_guest(from.incarnation)) {
    // Nobody follows a guest's time, so it may be ahead for good.
    const Duration age = is_guest(self_.incarnation) ? 0us : age_of(frame);
    if (frame.kind == FrameKind::request) {
      meter_.add_request(from.address, age);
    }
    meter_.line().add_reach(from.address, queue_of(frame.reach));
    meter_.pressure().hear_level(from.address, frame.level / kCodesInAStep);
    meter_.add_report(from.address,
                      {.queue = queue_of(frame.queue),
                       .strain = strain_of(frame.strain),
                       .lateness = frame.lateness != 0 ? std::optional(strain_of(frame.lateness)) : std::nullopt},
                      {.age = age, .reach = queue_of(frame.reach), .is_reply = !is_from_caller(frame)});
  }
}

void Channel::compare_lineages(Contact from, const Frame& frame, std::string_view statement) {
  const bool is_caller = frame.kind == FrameKind::callee_lineage;
  if (lineage_ != nullptr && frame.lineage != lineage_digest() && !is_guest(from.incarnation)) {
    lineage_->hear(
        {.from = from.address, .statement = statement, .is_confirmed = frame.unconfirmed == 0, .was_asked = is_caller});
  }
  const bool agree = frame.lineage == lineage_digest();
  if (is_caller && agree) {
    // As after a hello, the request goes again at once.
    Frame hello = frame;
    hello.kind = FrameKind::hello;
    receiver_(from, hello, {});
  } else if (is_caller || agree) {
    state_lineage(from, is_caller ? FrameKind::caller_lineage : FrameKind::callee_lineage, frame);
  }
}

void Channel::state_lineage(Contact to, FrameKind kind, const Frame& answered) {
  send(to, {.call = answered.call, .kind = kind, .ends_burst = 1, .burst = answered.burst},
       lineage_ != nullptr ? lineage_->statement() : std::string());
}

bool Channel::pass_level_check(Contact from, const Frame& frame, std::string_view payload) {
  // Peers without a lineage have yet to join or found a network, and so know no level.
  if (levels_ == nullptr || frame.lineage == 0) {
    return frame.kind != FrameKind::other_level;
  }
  if (frame.kind == FrameKind::other_level) {
    levels_->hear_refusal(from, frame.levels, release_name_in(payload));
    return false;
  }
  const bool is_admitted = levels_->admits(from, frame.levels);
  if (!is_admitted && awaits_answer(frame)) {
    send(from, {.call = frame.call, .kind = FrameKind::other_level, .ends_burst = 1}, levels_->release());
  }
  return is_admitted;
}

bool Channel::accept(const Envelope& envelope, const Frame& frame, std::string_view payload) {
  const bool for_this_run = envelope.receiver == self_.incarnation;
  if (frame.kind == FrameKind::hello) {
    // A hello is not counted, so it may be a replay. The caller heeds one only for a burst that is still unanswered.
    if (for_this_run) {
      sessions_.catch_up(envelope.sender, ByteReader(payload).read<uint64_t>());
    }
    return for_this_run;
  }
  const int64_t missing_before = sessions_.missing();
  const Sessions::Verdict verdict =
      for_this_run ? sessions_.accept_from(envelope.sender, envelope.sequence) : Sessions::Verdict::past_era;
  if (verdict == Sessions::Verdict::fresh) {
    // A packet's source can be forged.
    if (is_guest(envelope.sender)) {
      return true;
    }
    meter_.add_arrival(frame.sender(), sessions_.missing() - missing_before);
    routes_.heard_from({.address = frame.sender(), .incarnation = envelope.sender});
    if (versions_ != nullptr) {
      versions_->note_same(frame.sender());
    }
    return true;
  }
  if (verdict == Sessions::Verdict::past_era && awaits_answer(frame)) {
    send_hello(envelope.sender, frame);
  }
  counters_.datagrams_rejected += for_this_run ? 1 : 0;
  return false;
}

void Channel::send_hello(Incarnation to, const Frame& refused) {
  const Frame hello{.call = refused.call,
                    .kind = FrameKind::hello,
                    .priority = refused.priority,
                    .ends_burst = 1,
                    .burst = refused.burst,
                    .stamp = refused.stamp};
  add_to_batch(to, runtime_.random() | Sessions::kUncounted, hello, bytes_of(sessions_.acceptable_from(to)));
  flush(refused.sender());
}

}  // namespace mosaic::transport
