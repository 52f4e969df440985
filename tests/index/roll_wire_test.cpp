#include <gtest/gtest.h>

#include "index/postings/lookup_wire.h"

namespace mosaic::index {
namespace {

using storage::Initials;
using storage::RollCall;

constexpr dht::Key kImage{0x123456789abcdef0};

std::optional<RollCall> as_received(const RollCall& call, size_t cut = 0) {
  const LookupQuestion question({.roll = call});
  const std::optional<storage::Lookup> lookup =
      parse_question({}, question.bytes().substr(0, question.bytes().size() - cut));
  return lookup ? lookup->roll : std::nullopt;
}

TEST(RollWire, ACallArrivesUnlessItIsCutOrPassesALimit) {
  const RollCall call{300, 1000, 10, true, {Initials{1}, Initials{0xfedcba}}};
  EXPECT_EQ(as_received(call), call);
  EXPECT_FALSE(as_received(call, 1));
  EXPECT_FALSE(as_received({.limit = storage::kWidestRoll + 1}));
  EXPECT_FALSE(as_received({.most = storage::kLongestRoll + 1}));
  EXPECT_FALSE(as_received({.most_named = storage::kLongestNamedRoll + 1}));
  EXPECT_FALSE(as_received({.among = {Initials{2}, Initials{1}}}));
}

TEST(RollWire, ALongRollLosesItsNames) {
  storage::Nearest sent;
  sent.roll = {.members = {{kImage, 498, 255}, {kImage, 0, 0}}, .is_full = true};
  const auto received = [&](uint16_t most_named) {
    std::string bytes;
    append_answer(bytes, sent, {.roll = RollCall{.most_named = most_named}}, {});
    storage::Nearest nearest;
    Redirect redirect;
    EXPECT_FALSE(parse_answer(std::string_view(bytes).substr(0, bytes.size() - 1), nearest, redirect));
    EXPECT_TRUE(parse_answer(bytes, nearest, redirect));
    EXPECT_TRUE(nearest.roll.is_full);
    return nearest.roll.members;
  };
  EXPECT_EQ(received(2), sent.roll.members);
  constexpr dht::Key kNameless{0x1234560000000000};
  EXPECT_EQ(received(1), (std::vector<storage::Member>{{kNameless, 480, 252}, {kNameless, 32, 4}}));
}

}  // namespace
}  // namespace mosaic::index
