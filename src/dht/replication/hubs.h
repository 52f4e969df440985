#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "dht/flow/admission.h"
#include "dht/replication/writer.h"

namespace mosaic::dht {

// Carries writes through hubs, so that a first holder gets one message for many of them. A hub keeps nothing and
// decides nothing: whatever it does not report as saved is written directly. See journal/hubs.md.
class Hubs {
 public:
  Hubs(Context& context, Writer& writer, const Admission& admission);

  // See Dht::write. In a small network, or without time for a second try, it goes directly. A peer that has many
  // writes at once is its own hub.
  Task<WriteResult> write(Batch batch, WriteOptions options);

  const HubCounters& counters() const { return counters_; }

 private:
  struct Sender;
  struct Collection;

  // Whether this write and the latest unfinished ones make a collection that is worth passing on.
  bool joins_bulk(const std::shared_ptr<const size_t>& bytes);
  Task<WriteResult> collect_here(Batch batch, WriteOptions options);
  Task<WriteResult> write_in_shares(Batch batch, WriteOptions options);
  // Reserve 0 is the one on duty. Nothing if the route that would name it is not known.
  std::optional<PeerInfo> hub_of(size_t zone, uint64_t reserve) const;
  Task<WriteResult> write_share(size_t zone, Batch batch, WriteOptions options);
  // If the hub is late, the zone's first reserve is asked too.
  Task<std::optional<transport::Reply>> ask(PeerInfo hub, size_t zone, std::string request, Time deadline);

  Task<wire::WriteReply::Outcome> take(wire::HubWrite request);
  // Says which keys are not saved, once all are answered or at the deadline.
  Task<wire::WriteReply::Outcome> collect(const Batch* batch, std::string checksums, Time deadline);
  void close();
  Task<> pass_on(std::shared_ptr<Collection> collection);

  Context& context_;
  Writer& writer_;
  const Admission& admission_;
  HubCounters counters_;
  // Those of the last hold, oldest first. They expire as they end.
  std::deque<std::pair<Time, std::weak_ptr<const size_t>>> own_bytes_;
  std::shared_ptr<Collection> open_;
  Timer closing_;
  // Of the collections that are open or being passed on.
  size_t bytes_held_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
