#include "app/peer/turned_away.h"

#include "app/peer/run_to_end.h"
#include "dht/consensus/lineage.h"
#include "dht/upgrade/gate.h"
#include "search/forks/rejoin.h"

namespace mosaic::app {

RefusalWatch::RefusalWatch(real::Process& process, search::Node& node, const members::Sources& sources,
                           std::vector<Address> contacts, bool may_rejoin)
    : process_(process), node_(node) {
  tasks_.spawn(watch(&sources, std::move(contacts), may_rejoin));
}

Task<> RefusalWatch::watch(const members::Sources* sources, std::vector<Address> contacts, bool may_rejoin) {
  Runtime& runtime = process_.runtime();
  if (may_rejoin) {
    has_begun_rejoining_ =
        co_await search::begin_rejoining_if_refused(&runtime, &node_.rpc(), &node_.dht(), std::move(contacts),
                                                    [sources] { return sources->is_parted_from_a_contact(); });
  }
  while (!has_begun_rejoining_ && !node_.dht().lineage().is_outcast() && !node_.dht().gate().why_ended()) {
    co_await Sleep(runtime.clock, 1s, kSlackOfChores);
  }
  process_.stop();
}

bool finish_rejoining(real::Process& process, const storage::StoreOptions& options) {
  Runtime& runtime = process.runtime();
  const std::optional<uint32_t> lineage = search::lineage_being_left(runtime.disk);
  if (!lineage) {
    return true;
  }
  runtime.log.info("the network has turned this folder away, so its records are set aside, and it joins as a new peer");
  storage::DiskStore store(runtime, options);
  const std::optional<bool> has_finished = run_to_end(process, search::finish_rejoining(&runtime, &store, *lineage));
  if (!has_finished.value_or(true)) {
    throw std::runtime_error(
        "cannot set this folder's records aside, since the disk is full or failing. None is lost: free some room, and "
        "start the peer again");
  }
  return has_finished.has_value();
}

}  // namespace mosaic::app
