#include "transport/versions.h"

#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>

#include "runtime/bytes.h"

namespace mosaic::transport {
namespace {

// No wire version begins a datagram with it.
constexpr char kNoticeMark = 0;
constexpr size_t kNoticeBytes = 125;

constexpr uint32_t kFreshMs = 5000;
constexpr Duration kTurn = 1s;
constexpr size_t kMostAskedInTurn = 512;
constexpr size_t kMostRemembered = 1024;
constexpr Duration kWarningInterval = 1min;

constexpr size_t kReleaseBytes = 32;

uint32_t milliseconds(Time time) { return static_cast<uint32_t>(time.time_since_epoch() / 1ms); }

}  // namespace

std::string release_name_in(std::string_view bytes) {
  bytes = bytes.substr(0, kReleaseBytes);
  return {bytes.begin(), std::ranges::find_if(bytes, [](char letter) { return letter < ' ' || letter > '~'; })};
}

NetworkSecret door_key_of(const NetworkSecret& secret) {
  NetworkSecret key{};
  crypto_kdf_derive_from_key(key.data(), key.size(), 0, "versions", secret.data());
  return key;
}

struct Versions::Notice {
  std::array<uint8_t, crypto_secretbox_NONCEBYTES> nonce;
  std::array<uint8_t, crypto_secretbox_MACBYTES> tag;
  std::array<uint8_t, 84> text;
};

Versions::Versions(const Runtime& runtime, const NetworkSecret& door_key, Version own)
    : clock_(runtime.clock),
      random_(runtime.random),
      log_(runtime.log),
      own_(std::move(own)),
      run_(std::max<uint64_t>(runtime.random(), 1)),
      key_(door_key) {
  static_assert(sizeof kNoticeMark + sizeof(Notice) == kNoticeBytes && sizeof(Challenge) == 24);
}

void Versions::ask(Network& network, Address silent) {
  if (take_turn(network, silent)) {
    send_notice(network, silent, challenge_for(silent, true), {});
  }
}

std::optional<std::string> Versions::mismatch() const {
  const auto is_recent = [this](const auto& entry) { return clock_.now() < entry.second.heard_at + kMemory; };
  const auto first = std::ranges::find_if(others_, is_recent);
  if (first == others_.end()) {
    return std::nullopt;
  }
  return describe(first->first, first->second.version, std::ranges::count_if(others_, is_recent) - 1);
}

std::string Versions::describe(Address peer, const Version& version, size_t more) const {
  return fmt::format(
      "The peer at {} runs another version of Mosaic{}: {} (wire version {}), where this one runs {} (wire version "
      "{}). "
      "They cannot work together, so upgrade {}.",
      peer.text(), more > 0 ? fmt::format(", like {} more", more) : "", version.release, version.wire, own_.release,
      own_.wire, version.wire > own_.wire ? "this one" : "the older peers");
}

bool Versions::take_turn(const Network& network, Address to) {
  if (const Time now = clock_.now(); now >= next_turn_) {
    next_turn_ = now + kTurn;
    asked_.clear();
    std::erase_if(others_, [now](const auto& entry) { return now >= entry.second.heard_at + kMemory; });
  }
  return asked_.size() < kMostAskedInTurn && asked_.emplace(&network, to).second;
}

Versions::Challenge Versions::challenge_for(Address peer, bool was_asked) const {
  return {run_, peer.packed(), milliseconds(clock_.now()), was_asked ? 1U : 0U};
}

bool Versions::believe(const Challenge& echoed, const Version& version) {
  const Time now = clock_.now();
  if (echoed.run != run_ || milliseconds(now) - echoed.issued_ms > kFreshMs) {
    return false;
  }
  const Address peer = Address::unpack(echoed.address);
  if (echoed.was_asked != 0 && (others_.size() < kMostRemembered || others_.contains(peer))) {
    others_[peer] = {version, now};
  }
  if (now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    log_.warn(describe(peer, version, 0));
  }
  return true;
}

void Versions::send_notice(Network& network, Address to, const Challenge& challenge, const Challenge& echo) {
  std::array<char, kReleaseBytes> release{};
  own_.release.copy(release.data(), release.size());
  std::string text;
  append(text, own_.wire);
  append(text, release);
  append(text, challenge);
  append(text, echo);
  Notice notice{};
  std::ranges::generate(notice.nonce, [this] { return static_cast<uint8_t>(random_()); });
  crypto_secretbox_detached(notice.text.data(), notice.tag.data(), reinterpret_cast<const uint8_t*>(text.data()),
                            notice.text.size(), notice.nonce.data(), key_.data());
  network.send(to, kNoticeMark + std::string(bytes_of(notice)));
}

bool Versions::receive(Network& network, Address source, std::string_view datagram) {
  if (!datagram.starts_with(kNoticeMark) || datagram.size() != kNoticeBytes) {
    return false;
  }
  auto notice = ByteReader(datagram.substr(sizeof kNoticeMark)).read<Notice>();
  if (crypto_secretbox_open_detached(notice.text.data(), notice.text.data(), notice.tag.data(), notice.text.size(),
                                     notice.nonce.data(), key_.data()) != 0) {
    return false;
  }
  ByteReader text(bytes_of(notice.text));
  const auto wire = text.read<uint32_t>();
  const std::string_view release = text.take(kReleaseBytes);
  const auto challenge = text.read<Challenge>();
  const auto echo = text.read<Challenge>();
  if (wire == own_.wire) {
    return true;
  }
  const Version version{wire, release_name_in(release)};
  const bool is_first = echo == Challenge();
  if ((is_first || believe(echo, version)) && challenge != Challenge()) {
    send_notice(network, source, is_first ? challenge_for(source, false) : Challenge(), challenge);
  }
  return true;
}

}  // namespace mosaic::transport
