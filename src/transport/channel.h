#pragma once

#include <functional>

#include "runtime/runtime.h"
#include "transport/congestion_meter.h"
#include "transport/frame.h"
#include "transport/keyring.h"
#include "transport/lineage_check.h"
#include "transport/rider.h"
#include "transport/routes.h"
#include "transport/sessions.h"
#include "transport/shared_clock.h"
#include "transport/upload_limit.h"
#include "transport/versions.h"

namespace mosaic::transport {

// Single frames between incarnations of one lineage and level: secret, authentic, and delivered at most once.
class Channel {
 public:
  // Gets only well-formed frames. The payload is valid during the call.
  using Receiver = std::function<void(Contact from, const Frame& frame, std::string_view payload)>;

  Channel(Runtime& runtime, const NetworkSecret& secret, Keyring* keyring, Address self, CongestionMeter& meter,
          Receiver receiver);
  ~Channel() { runtime_.network.set_receiver({}); }

  SharedClock& shared_clock() { return shared_clock_; }

  // The frames of a burst leave together, in one system call, when the one that ends it is sent.
  void send(Contact to, Frame frame, std::string_view payload);

  // Whether a message of that method may be sent. If not, it is counted and reported.
  bool admits(size_t message_bytes, uint8_t method);
  // See Keyring::lets_pass.
  bool lets_pass(Incarnation caller, uint8_t method, std::string& body) const {
    return !is_guest(caller) || keyring_->lets_pass(caller, method, body);
  }

  void check_lineage(LineageCheck* check) { lineage_ = check; }
  void check_versions(Versions* versions) { versions_ = versions; }
  void check_levels(LevelCheck* check) { levels_ = check; }
  void set_rider(Rider* rider) { rider_ = rider; }
  // Gets each burst's size on the line, and must send nothing.
  void on_sent(std::function<void(Address, size_t)> observer) { on_sent_ = std::move(observer); }
  // Null if there is none.
  Rider* rider() const { return rider_; }
  std::optional<std::string> version_mismatch() const;
  void ask_for_version(Address silent);

  Contact self() const { return self_; }
  const Sessions& sessions() const { return sessions_; }
  Routes& routes() { return routes_; }
  Counters& counters() { return counters_; }
  UploadLimit& upload_limit() { return upload_limit_; }

 private:
  bool is_guest(Incarnation run) const { return keyring_ != nullptr && keyring_->is_guest(run); }
  void add_to_batch(Incarnation to, uint64_t sequence, Frame frame, std::string_view payload);
  void flush(Address to);
  void receive(Address source, std::string_view datagram);
  bool accept(const Envelope& envelope, const Frame& frame, std::string_view payload);
  Duration age_of(const Frame& frame) const { return shared_clock_.age_of(frame.sent_at) - runtime_.network.waited(); }
  void tell_meter(Contact from, const Frame& frame);
  void send_hello(Incarnation to, const Frame& refused);
  uint32_t lineage_digest() const { return lineage_ != nullptr ? lineage_->digest() : 0; }
  void compare_lineages(Contact from, const Frame& frame, std::string_view statement);
  void state_lineage(Contact to, FrameKind kind, const Frame& answered);
  bool pass_level_check(Contact from, const Frame& frame, std::string_view payload);

  Runtime& runtime_;
  // Null if `cipher_` has the only key.
  Keyring* keyring_;
  Contact self_;
  CongestionMeter& meter_;
  Receiver receiver_;
  SharedClock shared_clock_;
  LineageCheck* lineage_ = nullptr;
  LevelCheck* levels_ = nullptr;
  Versions* versions_ = nullptr;
  Rider* rider_ = nullptr;
  std::function<void(Address, size_t)> on_sent_;
  Cipher cipher_;
  Sessions sessions_;
  Routes routes_;
  UploadLimit upload_limit_;
  Counters counters_;
  std::string batch_;
  // A frame and its rider. Kept for its capacity.
  std::string head_;
  Time next_size_warning_{};
};

}  // namespace mosaic::transport
