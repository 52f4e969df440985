#include "index/vocabulary/plan.h"

#include <algorithm>
#include <array>
#include <utility>

#include "runtime/check.h"
#include "runtime/hash.h"

namespace mosaic::index {
namespace {

constexpr uint8_t kFormat = 1;

// Consecutive numbers times the golden ratio fall evenly around the ring, so siblings go to different ranges.
constexpr uint64_t kScatter = 0x9e3779b97f4a7c15;

Word member_of(uint64_t family, uint64_t place) { return Word{family + (place * kScatter)}; }

uint64_t value_of(Word word) { return static_cast<uint64_t>(word); }

}  // namespace

std::string_view name_of(Rule rule) {
  static constexpr std::array kNames{"split", "merge", "stripe"};
  return kNames.at(static_cast<size_t>(rule));
}

std::string_view name_of(Cause cause) {
  static constexpr std::array kNames{"length", "traffic", "shrunk", "border", "imported"};
  return kNames.at(static_cast<size_t>(cause));
}

Word union_of(Word one, Word other) {
  return Word{hash64(bytes_of(std::min(one, other)), value_of(std::max(one, other)))};
}

Plan::Plan(Word word, Rule rule, Cause cause, size_t fanout, uint64_t postings, vision::Centres centres)
    : word_(word),
      postings_(static_cast<uint32_t>(std::min<uint64_t>(postings, UINT32_MAX))),
      rule_(rule),
      cause_(cause),
      fanout_(static_cast<uint8_t>(fanout)),
      centres_(std::move(centres)) {
  if (rule != Rule::merge) {
    check(fanout >= 2 && fanout <= kMaxFanout, "a word retires into 2 to kMaxFanout successors");
    target_ = first_successor();
  }
}

uint64_t Plan::first_successor() const { return hash64(centres_.bytes(), hash64(bytes_of(word_), fanout_)); }

void Plan::leave_centres_to(const std::shared_ptr<const MappedFile>& file, size_t end) {
  const std::string_view own = centres_.bytes();
  if (!own.empty() && end <= file->bytes().size() && file->bytes().substr(0, end).ends_with(own)) {
    centres_.use_copy({file, &file->bytes()[end - own.size()]});
    centres_in_file_ = true;
  }
}

Plan Plan::split(Word word, vision::Centres centres, Cause cause, uint64_t postings) {
  const size_t fanout = centres.size();
  return {word, Rule::split, cause, fanout, postings, std::move(centres)};
}

Plan Plan::stripe(Word word, size_t stripes, Cause cause, uint64_t postings) {
  return {word, Rule::stripe, cause, stripes, postings, {}};
}

Plan Plan::merge(Word word, Word successor, Cause cause) {
  Plan plan(word, Rule::merge, cause, 1, 0, {});
  plan.target_ = value_of(successor);
  return plan;
}

std::optional<Plan> Plan::read(ByteReader& reader) {
  const auto format = reader.read<uint8_t>();
  const auto rule = reader.read<Rule>();
  const auto cause = reader.read<Cause>();
  const size_t fanout = reader.read<uint8_t>();
  const auto word = reader.read<Word>();
  if (format != kFormat || rule > Rule::stripe || cause > Cause::imported) {
    return std::nullopt;
  }
  if (rule == Rule::merge) {
    const auto successor = reader.read<Word>();
    return reader.ok() && fanout == 1 && successor != word ? std::optional(merge(word, successor, cause))
                                                           : std::nullopt;
  }
  const auto postings = reader.read<uint32_t>();
  if (!reader.ok() || fanout < 2 || fanout > kMaxFanout) {
    return std::nullopt;
  }
  if (rule == Rule::stripe) {
    return stripe(word, fanout, cause, postings);
  }
  std::optional<vision::Centres> centres = vision::Centres::parse(reader.take(fanout * sizeof(vision::Code)));
  return centres ? std::optional(split(word, std::move(*centres), cause, postings)) : std::nullopt;
}

std::optional<Plan> Plan::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  std::optional<Plan> plan = read(reader);
  return reader.done() ? std::move(plan) : std::nullopt;
}

void Plan::append_to(std::string& out) const {
  append(out, kFormat);
  append(out, rule_);
  append(out, cause_);
  append(out, fanout_);
  append(out, word_);
  if (rule_ == Rule::merge) {
    append(out, target_);
  } else {
    append(out, postings_);
    out.append(centres_.bytes());
  }
}

std::string Plan::bytes() const {
  std::string out;
  append_to(out);
  return out;
}

Plan Plan::as_imported() const {
  Plan plan = *this;
  plan.cause_ = Cause::imported;
  plan.postings_ = 0;
  return plan;
}

Word Plan::pool() const { return member_of(target_, fanout_); }

Word Plan::successor(size_t index) const { return member_of(target_, index); }

Word Plan::successor_for(const vision::Code& code, dht::Key image) const {
  if (rule_ == Rule::split) {
    return successor(centres_.nearest(code).index);
  }
  // Seeded by the word, or striping a stripe would send all its images one way.
  return successor(hash64(bytes_of(image), value_of(word_)) % fanout_);
}

uint64_t Plan::fingerprint() const { return hash64(bytes_of(target_), value_of(word_)); }

}  // namespace mosaic::index
