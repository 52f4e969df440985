#include "index/vocabulary/shared_vocabulary.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "index/vocabulary/vocabulary_file.h"
#include "runtime/hash.h"

namespace mosaic::index {
namespace {

constexpr auto kFileName = "vocabulary";
// About a mebibyte. Checking centres costs as much as using them, and the first to be learned are used the most.
constexpr size_t kPlansInMemory = 2048;
constexpr size_t kPlansPerMapping = 1024;

size_t first_byte(dht::Key key) { return static_cast<uint64_t>(key) >> 56; }

}  // namespace

SharedVocabulary::SharedVocabulary(Disk& disk, dht::Gossip& gossip) : disk_(disk), gossip_(gossip) {
  gossip_.add_topic(dht::TopicId::vocabulary, *this);
  const std::shared_ptr<const MappedFile> saved = disk_.map(kFileName);
  file_ = disk_.create(kFileName);
  file_->append_soon(std::string(kVocabularyFileHeader));
  if (saved) {
    read_vocabulary_file(saved->bytes(), [this](Plan retirement) { learn(std::move(retirement)); });
  }
}

void SharedVocabulary::learn(Plan retirement) {
  const Lender<Vocabulary>::Recall recalled(lender_);
  if (!vocabulary_.add(std::move(retirement))) {
    return;
  }
  const Plan& added = vocabulary_.retirements().back();
  retired_.at(first_byte(added.word())).push_back(added.word());
  if (on_heir_) {
    tell_heirs_of(added);
  }
  gossip_.added(dht::TopicId::vocabulary, added.word(), added.bytes());
  file_->append_soon(vocabulary_record(added));
  if (vocabulary_.retirements().size() > kPlansInMemory) {
    plan_ends_.push_back(file_->size() - kVocabularyChecksumBytes);
    if (plan_ends_.size() == kPlansPerMapping) {
      leave_centres_to_file();
    }
  }
}

// A successor may have retired first, and passed the postings on.
void SharedVocabulary::tell_heirs_of(const Plan& retirement) const {
  std::set<Word> told;
  for (std::vector<const Plan*> plans = {&retirement}; !plans.empty();) {
    const Plan& plan = *plans.back();
    plans.pop_back();
    for (size_t i = 0; i < plan.fanout(); ++i) {
      if (const Word heir = plan.successor(i); told.insert(heir).second) {
        on_heir_(heir);
        std::ranges::copy(vocabulary_.plans_of(heir), std::back_inserter(plans));
      }
    }
  }
}

void SharedVocabulary::leave_centres_to_file() {
  // The file is short if the disk has refused a write. Then the centres stay in memory, as they do if it is unreadable.
  if (const std::shared_ptr<const MappedFile> mapping = disk_.map_if_readable(kFileName);
      mapping && mapping->bytes().size() == file_->size()) {
    mapping->expect_scattered_reads();
    mapping->expect_unchecked_reads();
    const size_t first = vocabulary_.retirements().size() - plan_ends_.size();
    for (size_t i = 0; i < plan_ends_.size(); ++i) {
      vocabulary_.leave_centres_to(first + i, mapping, plan_ends_[i]);
    }
  }
  plan_ends_.clear();
}

void SharedVocabulary::merge(std::string_view fact) {
  if (std::optional<Plan> retirement = Plan::parse(fact)) {
    learn(std::move(*retirement));
  }
}

std::optional<dht::Surprise> SharedVocabulary::surprise_in(std::string_view fact) const {
  const std::optional<Plan> plan = Plan::parse(fact);
  if (!plan || vocabulary_.knows(*plan)) {
    return std::nullopt;
  }
  return dht::Surprise{plan->word(), std::string(bytes_of(plan->word())).append(bytes_of(hash64(fact)))};
}

dht::Stance SharedVocabulary::stance_on(std::string_view gist, Address teller) const {
  ByteReader reader(gist);
  const auto word = reader.read<Word>();
  const auto hash = reader.read<uint64_t>();
  const auto is_it = [hash](const Plan* plan) { return hash64(plan->bytes()) == hash; };
  return std::ranges::any_of(vocabulary_.plans_of(word), is_it) || (seconds_ && seconds_(word, hash, teller))
             ? dht::Stance::confirms
             : dht::Stance::denies;
}

std::set<Word> SharedVocabulary::retired_between(Word first, Word last) const {
  std::set<Word> words;
  for (size_t byte = first_byte(first); byte <= first_byte(last); ++byte) {
    std::ranges::copy_if(retired_.at(byte), std::inserter(words, words.end()),
                         [&](Word word) { return first <= word && word <= last; });
  }
  return words;
}

void SharedVocabulary::scan(dht::Range places, const Visitor& visit) const {
  for (const Word word : retired_between(places.first, places.last())) {
    for (const Plan* retirement : vocabulary_.plans_of(word)) {
      visit(retirement->bytes());
    }
  }
}

}  // namespace mosaic::index
