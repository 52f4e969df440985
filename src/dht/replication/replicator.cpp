#include "dht/replication/replicator.h"

#include <algorithm>
#include <set>

#include "dht/common_wire.h"
#include "dht/entry_wire.h"
#include "dht/replication/checksums.h"

namespace mosaic::dht {
namespace {

constexpr size_t kFullFlushBytes = size_t{48} * 1024;
constexpr size_t kForwardBytes = size_t{96} * 1024;
// Beyond this, writers are told to retry. It fills up while a dead holder has not been dropped yet.
constexpr size_t kMaxBytesInFlight = size_t{16} << 20;
// For the reasons in one reply, and again for its routes. Either can be far larger than the entry that it answers.
constexpr size_t kExplanationBytes = size_t{64} * 1024;
constexpr Duration kForwardTimeout = 6s;

Haste haste_of(const wire::WriteRequest& request) {
  if (request.patient()) {
    return Haste::patient;
  }
  return request.crowded() ? Haste::crowded : Haste::prompt;
}

// Nothing if they are damaged. Only a guest's part can have none.
std::optional<Batch> entries_of(const wire::WriteRequest::Part& part) {
  if (!part.entries().empty() || part.from_guest()) {
    return batch_from_wire(part.entries());
  }
  const std::optional<Batch> checked = batch_from_wire(part.entries_with_checksums());
  return checked && !checked->empty() ? without_checksums(*checked) : std::nullopt;
}

std::optional<std::string> first_reason_against(const Entry& entry, const std::vector<WriteGuard>& guards) {
  for (const WriteGuard& guard : guards) {
    if (std::optional<std::string> reason = guard(entry)) {
      return reason;
    }
  }
  return std::nullopt;
}

}  // namespace

void Replicator::Round::finish(bool saved) {
  for (const Promise<bool>& waiter : waiters) {
    waiter.set(saved);
  }
}

void Replicator::Round::count_holder(bool synced) {
  if (!synced || --holders_waiting == 0) {
    finish(synced);
  }
}

Replicator::Replicator(Context& context, Replicas& replicas, Detours& detours)
    : context_(context), replicas_(replicas), detours_(detours), pace_(context), flush_timer_(context.clock()) {
  transport::Rpc& rpc = context_.rpc;
  for (const transport::Method write : {method::kWrite, method::kBackgroundWrite}) {
    rpc.answer<wire::WriteRequest>(write, tasks_, [this, write](transport::Contact from, wire::WriteRequest request) {
      return take_write(from, std::move(request), write.id == method::kBackgroundWrite.id);
    });
  }
  rpc.answer<wire::Forward>(method::kForward, tasks_, [this](transport::Contact from, wire::Forward forward) {
    return take_forward(from, std::move(forward));
  });
}

std::map<Key, Batch> Replicator::admit(const Batch& batch, const wire::WriteRequest::Part& part, bool background,
                                       wire::WriteReply::Outcome& outcome, size_t& reason_bytes) {
  const Epoch only_in_epoch = part.only_in_epoch();
  outcome.set_status(wire::WriteReply::SAVED);
  // Judged again, a write could be refused for another that was built on it.
  const bool is_judged = !part.past_guards() && (only_in_epoch == 0 || taken_.find(batch) == nullptr);
  std::set<Key> excluded;
  const auto exclude = [&](Key key, const std::optional<std::string>& reason) {
    // A guard's read may have met damage, and its reason is then no truer than the copy.
    if (reason && replicas_.containing(key)->leads() && reason_bytes < kExplanationBytes) {
      reason_bytes += reason->size();
      wire::WriteReply::Refusal& refusal = *outcome.add_refusals();
      refusal.set_key(static_cast<uint64_t>(key));
      refusal.set_reason(*reason);
    } else {
      outcome.add_unsaved_keys(static_cast<uint64_t>(key));
    }
    excluded.insert(key);
  };
  for (const Entry& entry : batch) {
    if (excluded.contains(entry.key)) {
      continue;
    }
    const Replica* replica = replicas_.containing(entry.key);
    if (only_in_epoch != 0 && replica != nullptr && replica->config().epoch > only_in_epoch) {
      outcome.set_status(wire::WriteReply::EPOCH_OVER);
      return {};
    }
    const bool leads = replica != nullptr && replica->leads() && replica->config().epoch >= only_in_epoch;
    std::optional<std::string> reason;
    if (leads && is_judged) {
      reason = first_reason_against(entry, guards_);
      if (!reason && !background) {
        reason = first_reason_against(entry, foreground_guards_);
      }
    }
    if (reason || !leads) {
      exclude(entry.key, reason);
    }
  }
  if (part.from_guest() && is_judged && guest_guard_) {
    for (const Entry& entry : batch) {
      if (const auto reason = excluded.contains(entry.key) ? std::nullopt : guest_guard_(entry, batch)) {
        exclude(entry.key, reason);
      }
    }
  }
  std::map<Key, Batch> by_range;
  for (const Entry& entry : batch) {
    if (!excluded.contains(entry.key)) {
      by_range[replicas_.containing(entry.key)->config().range.first].add(entry);
    }
  }
  return by_range;
}

bool Replicator::may_pass(transport::Contact from, const wire::WriteRequest::Part& part, const Batch& batch) const {
  return !part.past_guards() || part.wants_version() || from.incarnation == context_.self.incarnation ||
         is_self_evident_(batch);
}

Task<wire::WriteReply> Replicator::take_write(transport::Contact from, wire::WriteRequest request, bool background) {
  struct Saving {
    wire::WriteReply::Outcome* outcome;
    Batch entries;
    Future<bool> saved;
  };
  wire::WriteReply reply;
  std::vector<Saving> savings;
  size_t reason_bytes = 0;
  for (wire::WriteRequest::Part& part : *request.mutable_parts()) {
    wire::WriteReply::Outcome* outcome = reply.add_outcomes();
    if (const std::optional<Batch> batch = entries_of(part); batch && may_pass(from, part, *batch)) {
      for (auto& [first, entries] : admit(*batch, part, background, *outcome, reason_bytes)) {
        Replica& replica = *replicas_.containing(first);
        const bool may_come_again = part.only_in_epoch() != 0;
        const Receipts receipts = background ? Receipts() : receipts_for(entries, may_come_again);
        for (const auto& [key, text] : receipts) {
          wire::WriteReply::Receipt& receipt = *outcome->add_receipts();
          receipt.set_key(static_cast<uint64_t>(key));
          receipt.set_text(text);
        }
        if (!part.wants_version()) {
          Future<bool> saved = write_as_first_holder(replica, entries, haste_of(request),
                                                     may_come_again ? std::optional(receipts) : std::nullopt);
          savings.emplace_back(outcome, std::move(entries), std::move(saved));
        } else if (replica.leads()) {
          outcome->set_version(static_cast<uint64_t>(replica.next_version()));
        } else {
          // A guard's read has met damage.
          outcome->add_unsaved_keys(static_cast<uint64_t>((*entries.begin()).key));
        }
      }
    }
  }
  for (Saving& saving : savings) {
    if (!co_await saving.saved) {
      std::set<uint64_t> keys;
      for (const Entry& entry : saving.entries) {
        keys.insert(static_cast<uint64_t>(entry.key));
      }
      saving.outcome->mutable_unsaved_keys()->Add(keys.begin(), keys.end());
    }
  }
  for (int part = 0; part < request.parts_size(); ++part) {
    if (request.parts(part).confirms_refusals()) {
      co_await confirm_refusals(reply.mutable_outcomes(part));
    }
  }
  std::set<std::string> routes;
  for (const wire::WriteReply::Outcome& outcome : reply.outcomes()) {
    for (const uint64_t key : outcome.unsaved_keys()) {
      routes.insert(context_.directory.describe_route(Key{key}));
    }
  }
  size_t route_bytes = 0;
  for (const std::string& route : routes) {
    route_bytes += route.size();
    if (route_bytes <= kExplanationBytes) {
      reply.add_routes(route);
    }
  }
  co_return reply;
}

Task<> Replicator::confirm_refusals(wire::WriteReply::Outcome* outcome) {
  std::vector<Key> keys;
  for (const wire::WriteReply::Refusal& refusal : outcome->refusals()) {
    keys.push_back(Key{refusal.key()});
  }
  const std::vector<Key> confirmed = co_await replicas_.confirm(std::move(keys));
  for (wire::WriteReply::Refusal& refusal : std::exchange(*outcome->mutable_refusals(), {})) {
    if (std::ranges::binary_search(confirmed, Key{refusal.key()})) {
      *outcome->add_refusals() = std::move(refusal);
    } else {
      outcome->add_unsaved_keys(refusal.key());
    }
  }
}

Receipts Replicator::receipts_for(const Batch& batch, bool may_come_again) const {
  if (const Receipts* earlier = may_come_again ? taken_.find(batch) : nullptr) {
    return *earlier;
  }
  Receipts receipts;
  for (const Entry& entry : batch) {
    if (std::optional<std::string> text = reporter_ ? reporter_(entry) : std::nullopt) {
      receipts[entry.key] = std::move(*text);
    }
  }
  return receipts;
}

bool Replicator::apply(Replica& replica, const Batch& batch) {
  if (replicas_.lineage().is_invited() || !replicas_.store(replica, batch)) {
    return false;
  }
  context_.neighbours.note_demand(context_.now());
  bytes_since_flush_ += batch.bytes().size();
  return true;
}

Future<bool> Replicator::write_as_first_holder(Replica& replica, const Batch& batch, Haste haste,
                                               std::optional<Receipts> for_a_repeat) {
  const Promise<bool> saved(context_.clock());
  // Damage can come to light between a caller's check and its write.
  if (!replica.leads() || !replicas_.lineage().is_confirmed() || !context_.can_save_writes(replica.config()) ||
      bytes_in_flight_ > kMaxBytesInFlight || batch.bytes().size() > kMaxUncutBatchBytes ||
      !holder_room_.try_to_take(replica.config(), batch) || !apply(replica, batch)) {
    saved.set(false);
    return saved.future();
  }
  if (for_a_repeat) {
    taken_.add(batch, std::move(*for_a_repeat), context_.now());
  }
  auto open = std::ranges::find_if(gathering_, [&](const std::shared_ptr<Round>& round) {
    return round->config.range == replica.config().range && round->config.epoch == replica.config().epoch &&
           round->entries.bytes().size() < kFullFlushBytes &&
           round->entries.bytes().size() + batch.bytes().size() <= kMaxUncutBatchBytes;
  });
  if (open == gathering_.end()) {
    std::erase_if(unfinished_, [](const std::weak_ptr<Round>& round) { return round.expired(); });
    gathering_.push_back(std::make_shared<Round>(replica.config()));
    unfinished_.push_back(gathering_.back());
    open = std::prev(gathering_.end());
  }
  (*open)->entries.add(batch);
  (*open)->waiters.push_back(saved);
  (*open)->patient &= haste == Haste::patient;
  schedule_flush(haste);
  return saved.future();
}

void Replicator::epoch_changed(Range range) {
  for (const std::weak_ptr<Round>& unfinished : unfinished_) {
    if (const std::shared_ptr<Round> round = unfinished.lock(); round && round->config.range.overlaps(range)) {
      round->finish(false);
    }
  }
}

Task<wire::ForwardReply> Replicator::take_forward(transport::Contact from, wire::Forward forward) {
  wire::ForwardReply reply;
  const size_t trial_bytes = forward.trial() ? forward.ByteSizeLong() : 0;
  if (forward.trial()) {
    context_.touch_store();
  }
  for (wire::Forward::Part& part : *forward.mutable_parts()) {
    const Range range = from_wire(part.at().range());
    Replica* replica = replicas_.at(range, part.at().epoch());
    if (replica == nullptr) {
      reply.add_verdicts(replicas_.answer_mismatch(range, part.at().epoch(), *reply.mutable_newer()));
      continue;
    }
    const std::optional<Batch> batch = batch_from_wire(part.entries());
    const bool is_meant = forward.trial() ? replica->place() && replica->me()->suspended : replica->holds();
    // A go-between is a member too.
    const bool stored = is_meant && replicas_.is_member(from, replica->config()) && batch && apply(*replica, *batch);
    if (stored) {
      replica->note_batch(part.at().epoch(), *batch, context_.now());
    }
    reply.add_verdicts(stored ? wire::GRANTED : wire::REFUSED);
  }
  if (forward.trial() || std::ranges::count(reply.verdicts(), wire::GRANTED) > 0) {
    const Promise<bool> synced(context_.clock());
    awaiting_sync_.push_back(synced);
    schedule_flush(forward.patient() ? Haste::passed_on : Haste::prompt);
    if (!co_await synced.future()) {
      std::ranges::fill(*reply.mutable_verdicts(), wire::REFUSED);
    }
  }
  if (!forward.trial()) {
    reply.set_bytes_until_full(context_.store.bytes_until_full());
  }
  // The field's tag and length make up the rest.
  reply.mutable_padding()->resize(context_.store_is_failing() ? 0 : std::max<size_t>(trial_bytes, 3) - 3);
  co_return reply;
}

void Replicator::schedule_flush(Haste haste) {
  const Time wanted = bytes_since_flush_ >= kFullFlushBytes ? context_.now() : pace_.next_for(haste);
  if (!flush_timer_.pending() || wanted < flush_at_) {
    flush_at_ = wanted;
    flush_timer_.set(wanted, [this] { flush(); });
  }
}

void Replicator::flush() {
  pace_.count_flush();
  bytes_since_flush_ = 0;

  // By holder and go-between.
  std::map<std::pair<Incarnation, Incarnation>, Message> messages;
  Rounds rounds = std::exchange(gathering_, {});
  for (const std::shared_ptr<Round>& round : rounds) {
    replicas_.containing(round->config.range.first)->note_batch(round->config.epoch, round->entries, context_.now());
    round->holders_waiting = round->config.holder_count();
    const Config::Times& times = round->config.times;
    if (!context_.fences.is_told(times.fence) ||
        !std::ranges::all_of(times.drops, std::bind_front(&Drops::is_named, &context_.drops))) {
      ++round->holders_waiting;
      tasks_.spawn(await_fence(round));
    }
    for (const Member& member : round->config.members) {
      if (member.holds() && member.peer != context_.self) {
        const Incarnation holder = member.peer.incarnation;
        const std::optional<PeerInfo> way = detours_.go_between(holder, round->config.range.first);
        Message& message = messages.try_emplace({holder, way ? way->incarnation : holder}, member.peer).first->second;
        if (message.bytes > 0 && message.bytes + round->entries.bytes().size() > kForwardBytes) {
          tasks_.spawn(pass_on(std::exchange(message, {.holder = member.peer})));
        }
        message.rounds.push_back(round);
        message.bytes += round->entries.bytes().size();
      }
    }
  }
  for (auto& [way, message] : messages) {
    tasks_.spawn(pass_on(std::move(message)));
  }
  tasks_.spawn(sync(std::move(rounds), std::exchange(awaiting_sync_, {})));
}

Task<> Replicator::await_fence(std::shared_ptr<Round> round) {
  const Config::Times& times = round->config.times;
  std::vector<Future<bool>> namings;
  std::ranges::transform(times.drops, std::back_inserter(namings), std::bind_front(&Drops::name, &context_.drops));
  bool is_told = co_await context_.fences.await(times.fence, context_.now() + kForwardTimeout);
  for (Future<bool>& named : namings) {
    is_told = is_told && co_await named;
  }
  round->count_holder(is_told);
}

Task<> Replicator::sync(Rounds rounds, std::vector<Promise<bool>> followers) {
  const bool synced = co_await context_.store.sync();
  if (!synced) {
    context_.store_failed_at = context_.now();
    for (auto& [first, replica] : replicas_.all()) {
      replica.set_unfit(true);
    }
  }
  for (const std::shared_ptr<Round>& round : rounds) {
    round->count_holder(synced);
  }
  for (const Promise<bool>& follower : followers) {
    follower.set(synced);
  }
}

Task<> Replicator::pass_on(Message message) {
  const auto& [holder, rounds, bytes] = message;
  const bool patient = std::ranges::all_of(rounds, &Round::patient);
  wire::Forward forward;
  forward.set_patient(patient);
  for (const std::shared_ptr<Round>& round : rounds) {
    wire::Forward::Part& part = *forward.add_parts();
    *part.mutable_at() = range_epoch(round->config);
    part.set_entries(to_wire(round->entries));
  }
  const Detours::Errand errand{.holder = holder,
                               .key = rounds.front()->config.range.first,
                               .method = method::kForward,
                               .timeout = kForwardTimeout,
                               .usual_hold = flush_gap(context_, patient ? Haste::passed_on : Haste::prompt)};
  bytes_in_flight_ += bytes;
  const std::optional<transport::Reply> reply =
      co_await detours_.call(errand, std::exchange(forward, {}).SerializeAsString());
  bytes_in_flight_ -= bytes;

  wire::ForwardReply answered;
  const bool understood =
      reply && answered.ParseFromString(reply->body) && std::cmp_equal(answered.verdicts_size(), rounds.size());
  replicas_.hear(holder.contact(), answered.newer());
  if (understood) {
    holder_room_.note(holder.incarnation, answered.bytes_until_full());
  }
  for (size_t i = 0; i < rounds.size(); ++i) {
    const wire::Verdict verdict = understood ? answered.verdicts(static_cast<int>(i)) : wire::REFUSED;
    const bool synced = verdict == wire::GRANTED && reply->from == holder.incarnation;
    if (Replica* replica = replicas_.at(rounds[i]->config); replica != nullptr && verdict == wire::BEHIND) {
      replicas_.teach(holder.contact(), *replica);
    }
    rounds[i]->count_holder(synced);
  }
}

}  // namespace mosaic::dht
