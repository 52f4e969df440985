#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "dht/directory/directory.h"
#include "dht/routing.pb.h"

namespace mosaic::dht {

// Holds back each surprising fact until two peers have given their word for it. So no honest peer ever has a fact that
// one peer made up, and any honest peer will do as the second. It asks whoever told the teller, which spreads the
// questions as evenly as the news, and only then those that the fact concerns. See tests/models/seconding.pml.
class Doubts final : private Screen {
 public:
  Doubts(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, Directory& directory);
  Doubts(const Doubts&) = delete;
  Doubts& operator=(const Doubts&) = delete;
  ~Doubts() override { gossip_.set_screen(nullptr); }

 private:
  struct Doubt {
    TopicId topic;
    std::string fact;
    Surprise surprise;
    // The first peer that gave its word.
    std::optional<transport::Contact> word;
    Address teller;
    int denials = 0;
    // A peer that was asked knows nothing of the subject.
    bool is_new_to_another = false;
    bool is_over = false;
  };
  using Batch = std::vector<std::shared_ptr<Doubt>>;
  // What one message has brought.
  struct Arrival {
    std::optional<transport::Contact> teller;
    std::vector<Address> sources;
    Batch doubts;
  };
  using Questions = std::map<std::pair<Address, Address>, std::pair<transport::Contact, Batch>>;

  bool holds_back(TopicId topic, std::string_view fact, const Telling& telling) override;
  std::vector<Address> sources() const override;
  size_t fresh_count() const override { return fresh_; }

  void begin_checking();
  Task<> check(Arrival arrival);
  // These return once those that they asked have answered or are late.
  Task<> ask_about_all(transport::Contact witness, Batch doubts);
  Task<> ask_concerned(Batch doubts, size_t turn, bool is_paid);
  Task<> ask_each(Questions questions, bool is_paid);
  Task<bool> ask(transport::Contact witness, Batch doubts);
  static void add(Questions& questions, transport::Contact witness, const std::shared_ptr<Doubt>& doubt);
  std::vector<transport::Contact> concerned_by(const Doubt& doubt) const;
  std::optional<transport::Contact> any_peer_but(std::optional<transport::Contact> teller) const;

  void hear_word(Doubt& doubt, transport::Contact from);
  void believe(Doubt& doubt);
  void end(Doubt& doubt);
  // Leaves those that are still surprising.
  void sift(Batch& doubts);
  wire::Stances answer(const wire::Gists& question) const;

  Runtime& runtime_;
  transport::Rpc& rpc_;
  Gossip& gossip_;
  Directory& directory_;
  // By the facts' hashes.
  std::map<uint64_t, std::shared_ptr<Doubt>> open_;
  // Under the teller's address.
  std::map<Address, size_t> bytes_held_;
  size_t fresh_ = 0;
  // Their facts have been dropped for want of room or of any answer, and may be true.
  std::set<TopicId> missed_;
  Arrival arriving_;
  // Those whose word was believed, and when. The latest is first.
  std::deque<std::pair<Address, Time>> sources_;
  Timer begin_;
  TaskScope checks_;
};

}  // namespace mosaic::dht
