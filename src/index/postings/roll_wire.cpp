#include "index/postings/roll_wire.h"

#include <algorithm>

namespace mosaic::index {
namespace {

constexpr uint8_t kNamedBit = 1;
constexpr uint8_t kFullBit = 2;
constexpr size_t kInitialsBytes = 3;
constexpr size_t kNamedBytes = sizeof(dht::Key) + 2;
constexpr uint16_t kDistanceStep = 2;
static_assert(storage::kWidestRoll / kDistanceStep <= UINT8_MAX);
// A member without a name has its initials, 3 bits of distance and 5 of scale.
constexpr uint32_t kRoughDistanceStep = 64;
constexpr uint32_t kRoughScaleStep = 8;
constexpr int kRoughScaleShift = 24;
constexpr int kRoughDistanceShift = 29;

uint32_t packed(const storage::Member& member) {
  return static_cast<uint32_t>(storage::initials_of(member.image)) |
         (member.scale / kRoughScaleStep << kRoughScaleShift) |
         (member.distance / kRoughDistanceStep << kRoughDistanceShift);
}

storage::Member unpacked(uint32_t bits) {
  const uint32_t scale = bits % (1U << kRoughDistanceShift) >> kRoughScaleShift;
  return {.image = storage::first_key_with(storage::Initials{bits % (1U << kRoughScaleShift)}),
          .distance =
              static_cast<uint16_t>(((bits >> kRoughDistanceShift) * kRoughDistanceStep) + (kRoughDistanceStep / 2)),
          .scale = static_cast<uint8_t>((scale * kRoughScaleStep) + (kRoughScaleStep / 2))};
}

}  // namespace

std::string bytes_of_call(const storage::RollCall& call) {
  std::string out;
  append(out, call.limit);
  append(out, call.most);
  append(out, call.most_named);
  append(out, static_cast<uint8_t>(call.by_keypoints));
  for (const storage::Initials initials : call.among) {
    out += bytes_of(initials).substr(0, kInitialsBytes);
  }
  return out;
}

std::optional<storage::RollCall> read_call(ByteReader& reader) {
  storage::RollCall call{reader.read<uint16_t>(), reader.read<uint16_t>(), reader.read<uint16_t>(),
                         reader.read<uint8_t>() != 0};
  while (!reader.done()) {
    const uint32_t low = reader.read<uint16_t>();
    call.among.push_back(storage::Initials{low | (uint32_t{reader.read<uint8_t>()} << 16)});
  }
  const bool is_sound = reader.ok() && call.limit <= storage::kWidestRoll && call.most <= storage::kLongestRoll &&
                        call.most_named <= storage::kLongestNamedRoll &&
                        std::ranges::adjacent_find(call.among, std::greater_equal()) == call.among.end();
  return is_sound ? std::optional(std::move(call)) : std::nullopt;
}

void append_roll(std::string& out, const storage::Roll& roll, size_t most_named) {
  const std::vector<storage::Member>& members = roll.members;
  const bool are_named = members.size() <= most_named;
  append(out, static_cast<uint16_t>(members.size()));
  append(out, static_cast<uint8_t>((are_named ? kNamedBit : 0) | (roll.is_full ? kFullBit : 0)));
  if (!are_named) {
    std::vector<uint32_t> all(members.size());
    std::ranges::transform(members, all.begin(), packed);
    out += bytes_of_all(std::span<const uint32_t>(all));
    return;
  }
  for (const storage::Member& member : members) {
    append(out, member.image);
    append(out, static_cast<uint8_t>(member.distance / kDistanceStep));
    append(out, member.scale);
  }
}

storage::Roll read_roll(ByteReader& reader) {
  const size_t count = reader.read<uint16_t>();
  const auto marks = reader.read<uint8_t>();
  const bool are_named = (marks & kNamedBit) != 0;
  ByteReader all(reader.take(count * (are_named ? kNamedBytes : sizeof(uint32_t))));
  std::vector<storage::Member> members(reader.ok() ? count : 0);
  for (storage::Member& member : members) {
    member = are_named
                 ? storage::Member{all.read<dht::Key>(), static_cast<uint16_t>(all.read<uint8_t>() * kDistanceStep),
                                   all.read<uint8_t>()}
                 : unpacked(all.read<uint32_t>());
  }
  return {std::move(members), (marks & kFullBit) != 0};
}

}  // namespace mosaic::index
