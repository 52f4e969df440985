#pragma once

#include <array>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "dht/gossip/gossip.h"
#include "index/vocabulary/vocabulary.h"
#include "runtime/lender.h"
#include "runtime/runtime.h"

namespace mosaic::index {

// This peer's vocabulary, kept in step with the others' by gossip. A copy on disk spares a restart the download; it is
// never synced, since any part of a vocabulary is a correct one. A large vocabulary reads most of its centres from that
// copy, and a plan that the disk has damaged counts as unknown until a holder of its word supplies it again.
class SharedVocabulary final : private dht::Topic {
 public:
  SharedVocabulary(Disk& disk, dht::Gossip& gossip);

  const Vocabulary& known() const { return vocabulary_; }
  Lender<Vocabulary>::Loan lend() const { return lender_.lend(); }
  // REQUIRES: the plan's handover has finished.
  void learn(Plan retirement);
  // For another peer's word that it has. It is learned once a second peer says so too.
  void hear(const Plan& retirement) { gossip_.hear(dht::TopicId::vocabulary, retirement.bytes()); }
  // Whether this peer, as a holder of the word, seconds that teller's plan with this hash.
  using HoldersWord = std::function<bool(Word word, uint64_t plan, Address teller)>;
  void second_as_holder(HoldersWord seconds) { seconds_ = std::move(seconds); }
  // From now on, `handler` is told each word to which a newly learned retirement leads.
  void on_heir(std::function<void(Word)> handler) { on_heir_ = std::move(handler); }
  std::set<Word> retired_between(Word first, Word last) const;

 private:
  void merge(std::string_view fact) override;
  void scan(dht::Range places, const Visitor& visit) const override;
  std::optional<dht::Surprise> surprise_in(std::string_view fact) const override;
  dht::Stance stance_on(std::string_view gist, Address teller) const override;
  void tell_heirs_of(const Plan& retirement) const;
  void leave_centres_to_file();

  Disk& disk_;
  dht::Gossip& gossip_;
  Vocabulary vocabulary_;
  std::function<void(Word)> on_heir_;
  HoldersWord seconds_;
  // The retired words by their first byte, so that a scan of a few places need not pass over them all.
  std::array<std::vector<Word>, 256> retired_;
  // Recall it to change the vocabulary.
  Lender<Vocabulary> lender_{vocabulary_};
  std::unique_ptr<AppendFile> file_;
  // Where the plans end in the file, for the last retirements, which have their centres in memory.
  std::vector<size_t> plan_ends_;
};

}  // namespace mosaic::index
