#pragma once

#include <memory>
#include <optional>

#include "dht/flow/admission.h"
#include "dht/replication/writer.h"

namespace mosaic::dht {

// Carries writes through hubs, so that a first holder gets one message for many of them. A hub keeps nothing and
// decides nothing: whatever it does not report as saved is written directly. See docs/writes.md.
class Hubs {
 public:
  Hubs(Context& context, Writer& writer, const Admission& admission);

  // See Dht::write. In a small network, or without time for a second try, it goes directly.
  Task<WriteResult> write(Batch batch, WriteOptions options);

  const HubCounters& counters() const { return counters_; }

 private:
  struct Sender;
  struct Collection;

  // Reserve 0 is the one on duty. Nothing if the route that would name it is not known.
  std::optional<PeerInfo> hub_of(size_t zone, uint64_t reserve) const;
  Task<WriteResult> write_share(size_t zone, Batch batch, WriteOptions options);
  // If the hub is late, the zone's first reserve is asked too.
  Task<std::optional<transport::Reply>> ask(PeerInfo hub, size_t zone, std::string request, Time deadline);

  Task<wire::WriteReply::Outcome> take(wire::HubWrite request);
  void close();
  Task<> pass_on(std::shared_ptr<Collection> collection);

  Context& context_;
  Writer& writer_;
  const Admission& admission_;
  HubCounters counters_;
  std::shared_ptr<Collection> open_;
  Timer closing_;
  // Of the collections that are open or being passed on.
  size_t bytes_held_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
