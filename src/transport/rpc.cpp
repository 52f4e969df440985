#include "transport/rpc.h"

#include "runtime/bytes.h"
#include "transport/callee.h"
#include "transport/caller.h"
#include "transport/upload_gauge.h"

namespace mosaic::transport {

struct Rpc::Parts {
  Parts(Runtime& runtime, const NetworkSecret& secret, Address self, Keyring* keyring)
      : runtime(runtime),
        meter(runtime.clock, self),
        retries(runtime.clock, meter.pressure()),
        channel(runtime, secret, keyring, self, meter,
                [this, &network = runtime.network](Contact from, const Frame& frame, std::string_view payload) {
                  // The queue tells of a search's whole wait.
                  if (frame.ends_burst != 0 && frame.patient == 0 &&
                      (frame.kind != FrameKind::request || frame.priority != Priority::search)) {
                    note_wait(network.waited());
                  }
                  if (frame.kind == FrameKind::request || frame.kind == FrameKind::reply_receipt) {
                    callee.receive(from, frame, payload);
                  } else {
                    caller.receive(from, frame, payload);
                  }
                }),
        queue(runtime.clock, channel.counters(), meter),
        caller(runtime, channel, queue, meter, retries),
        callee(runtime, channel, queue, meter) {
    queue.serve(kTimeArrival.id, [&runtime](const Request& request) {
      request.reply(std::string(bytes_of(runtime.clock.now() - runtime.network.waited())));
    });
  }

  void note_wait(Duration waited) { meter.add_own_wait(std::max(waited, queue.backlog(Priority::search))); }

  Runtime& runtime;
  CongestionMeter meter;
  RetryAccount retries;
  Channel channel;
  RequestQueue queue;
  Caller caller;
  Callee callee;
  std::optional<UploadGauge> gauge;
};

Rpc::Call& Rpc::Call::operator=(Call&& other) noexcept {
  Call replaced(std::move(other));
  std::swap(caller_, replaced.caller_);
  std::swap(id_, replaced.id_);
  return *this;
}

Rpc::Call::~Call() {
  if (caller_ != nullptr) {
    caller_->abandon(id_);
  }
}

void Rpc::Call::let_go() const {
  if (caller_ != nullptr) {
    caller_->let_go(id_);
  }
}

bool Rpc::Call::was_heard() const { return caller_ == nullptr || caller_->was_heard(id_); }

std::optional<std::string_view> Rpc::Call::request() const {
  return caller_ != nullptr ? caller_->request(id_) : std::nullopt;
}

Rpc::Rpc(Runtime& runtime, const NetworkSecret& secret, Address self, Keyring* keyring)
    : parts_(std::make_unique<Parts>(runtime, secret, self, keyring)) {}

Rpc::~Rpc() = default;

Contact Rpc::self() const { return parts_->channel.self(); }

void Rpc::check_lineage(LineageCheck* check) { parts_->channel.check_lineage(check); }

void Rpc::check_versions(Versions* versions) { parts_->channel.check_versions(versions); }

void Rpc::check_levels(LevelCheck* check) { parts_->channel.check_levels(check); }

void Rpc::set_rider(Rider* rider) { parts_->channel.set_rider(rider); }

std::optional<std::string> Rpc::version_mismatch() const { return parts_->channel.version_mismatch(); }

void Rpc::serve(Method method, std::function<void(Request)> handler) {
  parts_->queue.serve(method.id, std::move(handler));
}

Rpc::Call Rpc::start(Contact to, Method method, std::string body, CallOptions options, ReplyHandler on_reply) {
  return {parts_->caller, parts_->caller.start(to, method, std::move(body), options, std::move(on_reply))};
}

Task<std::optional<Reply>> Rpc::call(Contact to, Method method, std::string body, CallOptions options) {
  const Promise<std::optional<Reply>> outcome(parts_->runtime.clock);
  const Call pending = start(to, method, std::move(body), options,
                             [&outcome](std::optional<Reply> reply) { outcome.set(std::move(reply)); });
  co_return co_await outcome.future();
}

std::optional<Duration> Rpc::round_trip(Address to) const {
  return to == self().address ? Duration() : parts_->channel.routes().round_trip(to);
}

bool Rpc::is_silent(Address peer) const { return parts_->channel.routes().is_silent(peer); }

int Rpc::recent_losses_from(Incarnation peer) const {
  constexpr double kMostOfOthers = 0.03;
  return parts_->meter.share_lost() < kMostOfOthers ? parts_->channel.sessions().recent_gaps_from(peer) : 0;
}

Duration Rpc::queue_delay() const { return parts_->callee.queue_delay(); }

Duration Rpc::congestion() const { return parts_->meter.congestion(); }

bool Rpc::is_congested() const { return parts_->meter.is_congested(); }

bool Rpc::do_several_machines_queue() const { return parts_->meter.do_several_queue(); }

bool Rpc::are_several_machines_swamped() const { return parts_->meter.are_several_swamped(); }

Duration Rpc::queue_of_a_surge() const { return parts_->meter.queue_of_a_surge(); }

const Pressure& Rpc::pressure() const { return parts_->meter.pressure(); }

void Rpc::set_peer_count(size_t peers) { parts_->meter.pressure().set_peer_count(peers); }

void Rpc::note_wait(Duration waited) { parts_->note_wait(waited); }

void Rpc::note_search(Duration took) { parts_->meter.add_search(took); }

void Rpc::note_call_from(Address caller, Duration round_trip) {
  parts_->meter.add_round_trip(caller, round_trip, true);
  if (Rider* rider = parts_->channel.rider()) {
    rider->note_round_trip(caller, round_trip);
  }
}

void Rpc::set_machines(Machines machines) { parts_->meter.set_machines(std::move(machines)); }

SharedClock& Rpc::shared_clock() { return parts_->channel.shared_clock(); }

RetryAccount& Rpc::retries() { return parts_->retries; }

const Counters& Rpc::counters() const { return parts_->channel.counters(); }

uint64_t Rpc::upload_limit() const { return parts_->channel.upload_limit().rate(); }

Time Rpc::last_held_back() const { return parts_->channel.upload_limit().last_held_back(); }

void Rpc::gauge_upload(std::function<void()> on_change) {
  parts_->gauge.emplace(parts_->runtime, parts_->channel, parts_->caller, parts_->meter, std::move(on_change));
}

void Rpc::limit_upload(uint64_t bytes_per_second) { parts_->channel.upload_limit().set_rate(bytes_per_second); }

}  // namespace mosaic::transport
