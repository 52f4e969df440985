#include "index/postings/lookup_wire.h"

#include <algorithm>

#include "index/postings/roll_wire.h"

namespace mosaic::index {
namespace {

// Beside the background distance.
constexpr uint16_t kCutShortBit = 0x8000;
static_assert(vision::kMaxDistance < kCutShortBit);
// In the place of the effort.
constexpr uint8_t kRollCall = UINT8_MAX;
// In the place of the background distance.
constexpr uint16_t kRoll = kCutShortBit - 1;
static_assert(vision::kMaxDistance < kRoll);
// Beside the number of successors.
constexpr uint16_t kKeepsListBit = 0x8000;

}  // namespace

LookupQuestion::LookupQuestion(const storage::Lookup& lookup) {
  const auto put = [this](std::string_view field) { bytes_.insert(bytes_.end(), field.begin(), field.end()); };
  put(bytes_of(lookup.code));
  put(bytes_of(lookup.wanted_hits));
  put(bytes_of(lookup.roll ? kRollCall : lookup.effort));
  if (lookup.roll) {
    put(bytes_of_call(*lookup.roll));
  } else if (lookup.twins.is_on()) {
    put(bytes_of(lookup.twins.first_image));
    put(bytes_of(lookup.twins.ordinal));
  } else if (lookup.slice) {
    put(bytes_of(*lookup.slice));
  }
}

std::optional<storage::Lookup> parse_question(Word word, std::string_view bytes) {
  constexpr size_t kPlainBytes = sizeof(vision::Code) + 2;
  constexpr size_t kFilterBytes = sizeof(dht::Key) + sizeof(uint16_t);
  ByteReader reader(bytes);
  storage::Lookup lookup{word, reader.read<vision::Code>(), reader.read<uint8_t>(), reader.read<uint8_t>()};
  if (lookup.effort == kRollCall) {
    lookup.roll = read_call(reader);
    return lookup.roll ? std::optional(std::move(lookup)) : std::nullopt;
  }
  if (bytes.size() == kPlainBytes + kFilterBytes) {
    lookup.twins = {reader.read<dht::Key>(), reader.read<uint16_t>()};
  } else if (!reader.done()) {
    lookup.slice = reader.read<uint8_t>();
  }
  return reader.ok() && reader.done() && lookup.slice < storage::kSlices ? std::optional(lookup) : std::nullopt;
}

void append_answer(std::string& out, const storage::Nearest& nearest, const storage::Lookup& lookup,
                   std::span<const Plan* const> plans, AnswerMarks marks) {
  const auto [with_plans, keeps_list, is_mending] = marks;
  append(out, static_cast<uint32_t>(std::min<uint64_t>(nearest.list_length, UINT32_MAX)));
  const uint16_t background = lookup.roll ? kRoll : nearest.background;
  append(out, static_cast<uint16_t>(background | (nearest.is_cut_short || is_mending ? kCutShortBit : 0)));
  append(out, nearest.hit_count);
  for (const storage::Hit& hit : nearest.hits()) {
    hit.append_to(out);
  }
  if (lookup.roll) {
    append_roll(out, nearest.roll, lookup.roll->most_named);
  }
  if (plans.empty()) {
    return;
  }
  std::vector<Word> successors;
  for (const Plan* plan : plans) {
    for (size_t stripe = 0; plan->rule() == Rule::stripe && stripe < plan->fanout(); ++stripe) {
      successors.push_back(plan->successor(stripe));
    }
    if (plan->rule() != Rule::stripe) {
      successors.push_back(plan->successor_for(lookup.code, {}));
    }
  }
  append(out, static_cast<uint16_t>(successors.size() | (keeps_list ? kKeepsListBit : 0)));
  out += bytes_of_all(std::span<const Word>(successors));
  for (const Plan* plan : plans.first(with_plans ? plans.size() : 0)) {
    plan->append_to(out);
  }
}

bool parse_answer(std::string_view bytes, storage::Nearest& nearest, Redirect& redirect) {
  ByteReader reader(bytes);
  nearest.list_length = reader.read<uint32_t>();
  const auto background = reader.read<uint16_t>();
  nearest.background = background & ~kCutShortBit;
  nearest.is_cut_short = (background & kCutShortBit) != 0;
  nearest.hit_count = reader.read<uint8_t>();
  static_assert(storage::kMaxHits == UINT8_MAX);
  for (size_t hit = 0; hit < nearest.hit_count; ++hit) {
    nearest.hit_slots[hit] = storage::Hit::read(reader);
  }
  if (nearest.background == kRoll) {
    nearest.roll = read_roll(reader);
  }
  if (!reader.done()) {
    const auto count = reader.read<uint16_t>();
    redirect.keeps_list = (count & kKeepsListBit) != 0;
    redirect.successors.resize(count & ~kKeepsListBit);
    for (Word& successor : redirect.successors) {
      successor = reader.read<Word>();
    }
  }
  while (reader.ok() && !reader.done()) {
    std::optional<Plan> retirement = Plan::read(reader);
    if (!retirement) {
      return false;
    }
    redirect.retirements.push_back(std::move(*retirement));
  }
  return reader.ok();
}

}  // namespace mosaic::index
