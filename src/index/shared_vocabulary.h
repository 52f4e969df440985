#pragma once

#include <memory>

#include "dht/routing/gossip.h"
#include "index/vocabulary.h"
#include "runtime/runtime.h"

namespace mosaic::index {

// This peer's vocabulary, kept in step with the others' by gossip. A copy on disk spares a restart the download; it is
// never synced, since any part of a vocabulary is a correct one.
class SharedVocabulary final : private dht::Topic {
 public:
  SharedVocabulary(Disk& disk, dht::Gossip& gossip);

  const Vocabulary& known() const { return vocabulary_; }
  // REQUIRES: the plan's handover has finished.
  void learn(Plan retirement);

 private:
  void merge(std::string_view fact) override;
  void scan(dht::Range places, const Visitor& visit) const override;
  void write_to_file(std::string_view bytes);

  dht::Gossip& gossip_;
  Vocabulary vocabulary_;
  // Null once the disk has refused a write.
  std::unique_ptr<AppendFile> file_;
};

}  // namespace mosaic::index
