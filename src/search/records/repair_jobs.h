// Takes the requests of rebuilt ranges at the first holder of every range, and works them off.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "search/records/repair.pb.h"
#include "search/records/repair_steps.h"

namespace mosaic::search {

// A request travels as a write of this entry, which the guard always refuses. The reason is the reply.
inline constexpr std::string_view kRepairRequestName(&layout::kRepairKind, 1);

// Both keys are included.
struct Stretch {
  dht::Key first{};
  dht::Key last{};
};

// Each request is a job with its own progress, so a range that takes nothing holds up no other. Jobs that have got
// equally far share one pass over the records. Progress is kept in memory: a new first holder passes over the records
// again, and finds that less is lacking.
class RepairJobs {
 public:
  // Registers its write guard.
  RepairJobs(Clock& clock, dht::Dht& dht, storage::DiskStore& store, index::Index& index, RepairSteps& steps);

  // Forgets the jobs that nobody has asked about for long.
  void expire();

 private:
  struct JobId {
    Rebuild rebuild;
    uint32_t round = 0;
    dht::Key first{};

    auto operator<=>(const JobId&) const = default;
  };

  struct Job {
    enum class State : uint8_t { waiting, working, failed, done, reported };

    Rebuild rebuild;
    // Whose postings it wants.
    std::vector<Stretch> words;
    // The keys that are left.
    dht::Key next{};
    dht::Key last{};
    State state = State::waiting;
    Time asked_at;

    bool is_open() const { return state == State::waiting || state == State::working; }
  };

  // Each step has its own, so that none queues behind another.
  struct Table {
    // An open job is never erased.
    std::map<JobId, Job> jobs;
    bool has_worker = false;
    Time cleared_at = Time::min();
  };

  // Some keys from `first` on, and what each of the jobs has to do for them.
  struct Pass {
    RepairStep step{};
    std::vector<Job*> jobs;
    dht::Key first{};
    dht::Key last{};
    std::vector<RepairLoad> loads;
    size_t weight = 0;
  };

  wire::RepairReply answer(dht::Key first, const wire::RepairRequest& joint);
  // Whether these keys are known to have nothing that the step reads.
  bool is_bare(RepairStep step, Stretch keys) const;
  wire::RepairReply advance(Stretch keys, const wire::RepairRequest& request);
  bool make_room(Table& table);
  void list_successions(dht::Key first, wire::RepairReply& reply) const;
  void wake(RepairStep step);
  Task<> work(RepairStep step);
  // For the waiting jobs that are furthest behind, up to where the next ones are.
  Pass next_pass(RepairStep step);
  // Fills in the loads, and lowers `last` if they are heavy enough. False unless it `has_all`.
  Task<bool> read(Pass& pass);
  // Whether this store has every acknowledged write to its keys. Reading may reveal damage, so ask afterwards.
  bool has_all(const Pass& pass) const;
  std::optional<dht::Key> first_key_to_read(RepairStep step, Stretch keys) const;
  bool add_words(Pass& pass) const;
  void add_postings(Pass& pass, dht::Key key) const;
  void add_listings(Pass& pass, dht::Key key) const;
  void add_catalogue_entries(Pass& pass, dht::Key shard) const;
  Task<> deliver(RepairStep step, Job* job, dht::Key last, RepairLoad load, Promise<> ended);

  Clock& clock_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  RepairSteps& steps_;
  std::map<RepairStep, Table> tables_;
  TaskScope tasks_;
};

}  // namespace mosaic::search
