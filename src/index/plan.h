// How one word ends. docs/formats/vocabulary.md gives the encoding.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "index/word.h"
#include "runtime/bytes.h"
#include "vision/centres.h"

namespace mosaic::index {

enum class Rule : uint8_t { split, merge, stripe };
enum class Cause : uint8_t { length, traffic, shrunk, border, imported };

std::string_view name_of(Rule rule);
std::string_view name_of(Cause cause);

// The words that one plan makes. Their ids derive from it, so rival plans for a word never share a successor.
enum class Family : uint64_t {};

Family family_of(Word word);
// The word into which the members of a family merge again.
Word pool_of(Family family);
// The word into which two neighbours merge, whichever is named first.
Word union_of(Word one, Word other);

// A plan whose handover has finished is a retirement.
class Plan {
 public:
  static constexpr size_t kMaxFanout = 64;

  // REQUIRES: 2 to kMaxFanout centres or stripes.
  static Plan split(Word word, vision::Centres centres, Cause cause, uint64_t postings);
  static Plan stripe(Word word, size_t stripes, Cause cause, uint64_t postings);
  static Plan merge(Word word, Word successor, Cause cause);

  // Nothing if the reader does not start with a well-formed plan.
  static std::optional<Plan> read(ByteReader& reader);
  static std::optional<Plan> parse(std::string_view bytes);
  void append_to(std::string& out) const;
  std::string bytes() const;
  // The same successors, for a network in which the word has never held a posting.
  Plan as_imported() const;

  Word word() const { return word_; }
  Rule rule() const { return rule_; }
  Cause cause() const { return cause_; }
  // The list's length when a split or stripe was planned.
  uint64_t postings() const { return postings_; }
  // Empty except for a split.
  const vision::Centres& centres() const { return centres_; }
  // REQUIRES: not a merge.
  Family family() const { return Family{target_}; }

  size_t fanout() const { return fanout_; }
  Word successor(size_t index) const;
  // Where a posting goes.
  Word successor_for(const vision::Code& code, dht::Key image) const;
  // Covers the word and its successors, but not the cause or the length.
  uint64_t fingerprint() const;

  bool operator==(const Plan&) const = default;

 private:
  Plan(Word word, Rule rule, Cause cause, size_t fanout, uint64_t postings, vision::Centres centres);

  Word word_;
  // The one successor of a merge, and otherwise the family.
  uint64_t target_ = 0;
  uint32_t postings_;
  Rule rule_;
  Cause cause_;
  uint8_t fanout_;
  vision::Centres centres_;
};

// Plans packed one after another. Nothing if any is malformed.
std::optional<std::vector<Plan>> parse_plans(std::string_view bytes);

}  // namespace mosaic::index
