// Postings are unsigned, so a guest may write none. A holder of the record saves them from the stored body instead.
#pragma once

#include "index/index.h"

namespace mosaic::search {

class Deputy {
 public:
  static constexpr transport::Method kSavePostings{73, transport::Priority::write};

  // At a guest, it takes over `Index::save`.
  Deputy(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
         bool is_guest);

 private:
  struct Errand {
    dht::Key image{};
    dht::Version version{};
    uint64_t time_limit_ms = 0;
    // Not zero if no other holder has taken it on.
    uint64_t is_last_resort = 0;
  };
  enum class Answer : uint8_t { ask_another, saved, not_saved };

  // REQUIRES: the record has been saved at that version.
  Task<bool> have_saved(Errand errand, Time deadline);
  Task<> ask_in_turn(Errand errand, Time deadline, Promise<bool> is_saved);
  Task<> serve(transport::Request request);
  Task<Answer> save(Errand errand);

  Runtime& runtime_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  TaskScope serving_;
};

}  // namespace mosaic::search
