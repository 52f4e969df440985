// How one word ends. docs/formats/vocabulary.md gives the encoding.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "index/vocabulary/word.h"
#include "runtime/bytes.h"
#include "runtime/disk.h"
#include "vision/centres.h"

namespace mosaic::index {

enum class Rule : uint8_t { split, merge, stripe };
enum class Cause : uint8_t { length, traffic, shrunk, border, imported };

std::string_view name_of(Rule rule);
std::string_view name_of(Cause cause);

// The word into which two neighbours merge, whichever is named first.
Word union_of(Word one, Word other);

// A plan whose handover has finished is a retirement. The ids of a split's or stripe's successors derive from its
// content, so rival plans for a word never share one.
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

  // Leaves the centres to a file, in which `append_to` has written the plan just before `end`. They are still the
  // plan's own only while `intact` says so, since the disk may come to return other bytes.
  void leave_centres_to(const std::shared_ptr<const MappedFile>& file, size_t end);
  bool intact() const { return !centres_in_file_ || target_ == first_successor(); }

  Word word() const { return word_; }
  Rule rule() const { return rule_; }
  Cause cause() const { return cause_; }
  // The list's length when a split or stripe was planned.
  uint64_t postings() const { return postings_; }
  // Empty except for a split.
  const vision::Centres& centres() const { return centres_; }
  // The word into which the successors may merge again. REQUIRES: not a merge.
  Word pool() const;

  size_t fanout() const { return fanout_; }
  Word successor(size_t index) const;
  // Where a posting goes.
  Word successor_for(const vision::Code& code, dht::Key image) const;
  // Covers the word and its successors, but not the cause or the length.
  uint64_t fingerprint() const;

  bool operator==(const Plan& other) const { return bytes() == other.bytes(); }

 private:
  Plan(Word word, Rule rule, Cause cause, size_t fanout, uint64_t postings, vision::Centres centres);
  // Of a split or stripe.
  uint64_t first_successor() const;

  Word word_;
  // The first successor, from which the others' ids follow.
  uint64_t target_ = 0;
  uint32_t postings_;
  Rule rule_;
  Cause cause_;
  uint8_t fanout_;
  bool centres_in_file_ = false;
  vision::Centres centres_;
};

}  // namespace mosaic::index
