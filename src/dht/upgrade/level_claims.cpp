#include "dht/upgrade/level_claims.h"

#include <set>

#include "dht/config.h"

namespace mosaic::dht {
namespace {

constexpr Duration kMemory = 1min;
// Enough for every address that a peer knows to be called, and to answer.
constexpr Duration kWaitForOthers = 3s;
constexpr size_t kMostWords = 256;
// The opener has counted 99, and this peer's directory may be behind.
constexpr size_t kPercentThatSpeak = 90;

}  // namespace

bool LevelClaims::do_most_speak(Level level) const {
  return directory_.has_caught_up() && directory_.peer_count() >= kMinCopies &&
         100 * directory_.peers().count_from(level) >= kPercentThatSpeak * directory_.peer_count();
}

bool LevelClaims::hear_claim(transport::Contact from, Level level, bool is_spoken) {
  const Time now = clock_.now();
  if (std::exchange(forget_at_, now + kMemory) <= now || words_.size() >= kMostWords) {
    words_.clear();
    first_claim_at_ = now;
  }
  words_[from.incarnation] = {from.address, level};
  std::set<Address> in_favour;
  std::set<Address> against;
  for (const auto& [run, word] : words_) {
    (word.level >= level ? in_favour : against).insert(word.address);
  }
  // A peer can learn of no others until it reads the frames of the only one that answers.
  const bool is_only_source =
      directory_.knows_only(from.address) || (is_spoken && now >= first_claim_at_ + kWaitForOthers);
  return do_most_speak(level) || (in_favour.size() > against.size() && (in_favour.size() > 1 || is_only_source));
}

void LevelClaims::hear_denial(transport::Contact from) {
  if (!words_.empty() && words_.size() + 1 < kMostWords && clock_.now() < forget_at_) {
    words_[from.incarnation] = {from.address};
  }
}

}  // namespace mosaic::dht
