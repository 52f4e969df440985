#include "tests/simulator/simulation.h"

#include <fmt/format.h>

#include "dht/directory/directory.h"

namespace mosaic::simulator {
namespace {

constexpr Duration kEpochWatchInterval = 500ms;
constexpr Duration kWatchAfterNews = 10ms;
constexpr Duration kTimeToSettle = 5min;
// Ranges and words start moving of their own accord, so one quiet moment proves little.
constexpr Duration kQuietTime = 4s;
constexpr Duration kSettlingPollInterval = 500ms;
constexpr size_t kImagesReadAfterRecovery = 12;

simulated::World& with_verbosity(simulated::World& world, bool verbose) {
  world.set_verbose(verbose);
  return world;
}

}  // namespace

Simulation::Simulation(uint64_t seed, const ClusterOptions& options, bool verbose)
    : world(seed),
      cluster(with_verbosity(world, verbose), options),
      checker(world, cluster, images),
      replicas(cluster, images, checker),
      users(world, checker, replicas, images),
      censor(world.fabric(), Cluster::kSecret),
      epoch_watch_(world.clock()) {
  watch_epochs();
  // Peers log their decisions, and a lease that outlasts one may do so only by milliseconds.
  world.on_log([this] { watch_epochs_by(world.now() + kWatchAfterNews); });
}

Simulation::~Simulation() {
  // Requests refer to the users, so they must end first.
  world.set_verbose(false);
  for (Peer& peer : cluster.peers()) {
    cluster.crash(peer);
  }
}

void Simulation::watch_epochs() {
  replicas.check_ranges(users.next_moment());
  watch_epochs_by(world.now() + kEpochWatchInterval);
}

void Simulation::watch_epochs_by(Time when) {
  if (!epoch_watch_.pending() || when < next_watch_) {
    next_watch_ = when;
    epoch_watch_.set(when, [this] { watch_epochs(); });
  }
}

void Simulation::run_for(Duration length) {
  (void)world.run_until([this] { return failed(); }, length);
}

bool Simulation::run_until(const std::function<bool()>& done, Duration limit) {
  return world.run_until([&] { return failed() || done(); }, limit) && !failed();
}

Peer& Simulation::any_running_peer() {
  const std::vector<Peer*> running = cluster.running();
  return *running.at(world.random().below(running.size()));
}

void Simulation::require_settling() {
  const Time limit = world.now() + kTimeToSettle;
  for (Time last_unsettled = world.now(); !failed() && world.now() - last_unsettled < kQuietTime;) {
    run_for(kSettlingPollInterval);
    const auto reason = users.requests_in_flight() > 0 ? "requests are in flight" : cluster.why_unsettled();
    if (reason) {
      last_unsettled = world.now();
    }
    if (reason && world.now() > limit) {
      checker.report("recovery", *reason);
    }
  }
  largest_size = std::max(largest_size, cluster.members().size());
  cluster.note(failed() ? "the network has not settled" : "the network has settled");
}

void Simulation::require_complete(std::string_view what, Future<Answer> answer) {
  if (world.run(std::move(answer)) != Answer::complete) {
    checker.report("recovery", fmt::format("{} is not complete in a settled network", what));
  }
}

void Simulation::require_current_catalogue(size_t publisher) {
  Peer& peer = any_running_peer();
  std::vector<search::CatalogueItem> items;
  search::CatalogueQuery query{.publisher = checker.publisher_id(publisher)};
  do {
    const auto page = world.run(peer.node->catalogues().list(query, peer.host.clock().now() + kWriteTime));
    if (!page) {
      checker.report("recovery", "a catalogue cannot be read in a settled network");
      return;
    }
    items.insert(items.end(), page->items.begin(), page->items.end());
    query.after = page->next;
  } while (!query.after.empty());
  const Moment now = users.next_moment();
  checker.catalogue_is_current(publisher, items, now);
  checker.edits_are_kept(publisher, items, now);
}

void Simulation::require_every_posting() {
  while (!failed() && !checker.holders_store_every_posting(users.next_moment())) {
    require_settling();
  }
}

void Simulation::require_full_recovery() {
  require_settling();
  if (failed()) {
    return;
  }
  require_every_posting();
  checker.holders_keep_no_removed_posting(users.next_moment());
  checker.holders_agree_on_images(users.next_moment());
  checker.one_scan_remains(users.next_moment());
  for (size_t publisher = 0; publisher < Cluster::kPublishers; ++publisher) {
    require_current_catalogue(publisher);
  }
  require_complete("a publish", users.publish(any_running_peer(), users.new_image()));
  for (size_t i = 0; i < kImagesReadAfterRecovery && !failed(); ++i) {
    const Image& image = images[world.random().below(images.size())];
    require_complete("a search", users.search(any_running_peer(), image));
    require_complete("a search for a copy", users.search_for_copy(any_running_peer(), image));
    require_complete("a lookup", users.look_up(any_running_peer(), image));
  }
  if (cluster.running().front()->node->dht().directory().routes().knows_later_era()) {
    require_whole_audits();
  }
}

void Simulation::require_whole_audits() {
  Peer& peer = any_running_peer();
  for (const Image& image : images) {
    const auto audit = world.run(peer.node->audit(image.picture.id, peer.host.clock().now() + kWriteTime));
    if (audit && audit->min_copies < dht::kMinCopies) {
      checker.report("recovery",
                     fmt::format("an audit of {} counts {} copies", image.picture.id.text(), audit->min_copies));
    }
  }
}

}  // namespace mosaic::simulator
