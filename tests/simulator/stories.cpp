#include "tests/simulator/stories.h"

#include <fmt/format.h>

namespace mosaic::simulator {
namespace {

constexpr Duration kLongestGap = 800ms;
constexpr double kShareInHaste = 0.1;
constexpr double kShareOfFamilies = 0.03;
constexpr size_t kFamilySize = 28;
constexpr size_t kFamilyDescriptors = 36;
constexpr size_t kSearchesInAFamily = 10;
constexpr const char* kEditedTitle = "edited";

}  // namespace

// Waits for a write while it lives. Whatever begins after that comes later than the write.
class Stories::Client {
 public:
  Client(Users& users, Verb verb, Image& image) : users_(users), history_(image.history) {
    if (verb != Verb::edit) {
      write_ = history_.begin({.kind = verb == Verb::publish ? Write::Kind::publish : Write::Kind::remove_one,
                               .listing = image.story_listing.value(),
                               .span = {.began = users.next_moment()}});
    }
  }
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() {
    *is_waiting_ = false;
    if (write_) {
      history_.end(*write_, users_.next_moment(), false);
    }
  }

  std::function<bool()> presence() const {
    return [is_waiting = is_waiting_] { return *is_waiting; };
  }

 private:
  Users& users_;
  History& history_;
  std::optional<size_t> write_;
  std::shared_ptr<bool> is_waiting_ = std::make_shared<bool>(true);
};

Stories::Stories(Simulation& simulation, const std::set<Widening>& wide, bool may_pause)
    : simulation_(simulation), random_(simulation.world.random()), may_pause_(may_pause) {
  if (wide.contains(Widening::edits)) {
    stories_ = {&Stories::edit_beside_removal, &Stories::edit_beside_replacement};
  }
  if (wide.contains(Widening::abandoning)) {
    stories_.push_back(&Stories::overtake_abandoned_write);
  }
  if (wide.contains(Widening::twins)) {
    stories_.push_back(&Stories::near_twins);
  }
  if (!stories_.empty()) {
    tasks_.spawn(tell_for_ever());
  }
}

Task<> Stories::tell_for_ever() {
  while (true) {
    co_await Sleep(simulation_.world.clock(), random_.between({}, kLongestGap));
    if (const Story story = stories_[random_.below(stories_.size())];
        story != &Stories::near_twins || random_.chance(kShareOfFamilies)) {
      tasks_.spawn((this->*story)());
    }
  }
}

Image& Stories::adopt(Picture picture) {
  Image& image = simulation_.images.emplace_back(std::move(picture));
  image.story_listing = {.publisher = random_.below(Cluster::kPublishers), .name = own_name_of(image)};
  return image;
}

Peer* Stories::peer_for(const Image& image) {
  std::vector<Peer*> peers = simulation_.cluster.running();
  std::erase_if(peers,
                [&](Peer* peer) { return peer->number % Cluster::kPublishers != image.story_listing->publisher; });
  return peers.empty() ? nullptr : peers[random_.below(peers.size())];
}

Task<Answer> Stories::send(Verb verb, Image* image, Duration spread) {
  co_await Sleep(simulation_.world.clock(), random_.between({}, spread));
  Peer* peer = peer_for(*image);
  if (peer == nullptr) {
    co_return Answer::busy;
  }
  Users& users = simulation_.users;
  const Duration limit = spread > 0s && random_.chance(kShareInHaste) ? random_.between({}, spread) : kWriteTime;
  switch (verb) {
    case Verb::publish:
      co_return co_await users.publish(*peer, *image, image->story_listing.value().name, limit);
    case Verb::edit:
      co_return co_await users.edit(*peer, *image, kEditedTitle, limit);
    case Verb::remove:
      co_return co_await users.remove(*peer, *image, std::nullopt, limit);
    case Verb::remove_by_name:
      co_return co_await users.remove_by_name(*peer, *image, limit);
  }
}

Task<> Stories::edit_beside_removal() {
  Image* image = &adopt(simulation_.users.painter().paint(kSmallPicture));
  const Time began = simulation_.world.now();
  co_await send(Verb::publish, image);
  const Duration spread = simulation_.world.now() - began;
  simulation_.faults.add(Fault::racing_edit);
  std::vector<Task<Answer>> racers;
  racers.push_back(send(Verb::edit, image, spread));
  racers.push_back(send(random_.chance(0.5) ? Verb::remove : Verb::remove_by_name, image, spread));
  co_await when_all(simulation_.world.clock(), std::move(racers));
}

Task<> Stories::edit_beside_replacement() {
  Image* image = &adopt(simulation_.users.painter().paint(kSmallPicture));
  const Time began = simulation_.world.now();
  co_await send(Verb::publish, image);
  const Duration spread = simulation_.world.now() - began;
  Image* rescan = &adopt(simulation_.users.painter().paint(kSmallPicture));
  rescan->story_listing = image->story_listing;
  rescan->predecessor = image;
  simulation_.faults.add(Fault::racing_edit);
  std::vector<Task<Answer>> racers;
  racers.push_back(send(Verb::edit, image, spread));
  racers.push_back(send(Verb::publish, rescan, spread));
  if ((co_await when_all(simulation_.world.clock(), std::move(racers))).front() == Answer::complete) {
    image->edited_title = kEditedTitle;
  }
}

Task<> Stories::overtake_abandoned_write() {
  Image* image = &adopt(simulation_.users.painter().paint(kSmallPicture));
  co_await send(Verb::publish, image);
  constexpr auto kOpposites = std::to_array<std::pair<Verb, Verb>>({{Verb::publish, Verb::remove},
                                                                    {Verb::publish, Verb::remove_by_name},
                                                                    {Verb::edit, Verb::edit},
                                                                    {Verb::remove, Verb::publish},
                                                                    {Verb::remove_by_name, Verb::publish}});
  const auto [given_up, opposite] = kOpposites[random_.below(kOpposites.size())];
  co_await abandon(given_up, image);
  if (co_await send(opposite, image) == Answer::complete && opposite == Verb::edit) {
    image->edited_title = kEditedTitle;
  }
}

Task<> Stories::abandon(Verb verb, Image* image) {
  Peer* peer = peer_for(*image);
  if (peer == nullptr) {
    co_return;
  }
  simulation_.faults.add(Fault::abandoned_write);
  const Client client(simulation_.users, verb, *image);
  const Duration patience = random_.between({}, random_.chance(0.7) ? 5ms : 300ms);
  (void)simulation_.users.write(*peer, fmt::format("write {} for a client that will give up", image->picture.id.text()),
                                [peer, verb, image, presence = client.presence()](Time deadline) {
                                  return serve(peer, verb, image, {deadline, presence});
                                });
  if (may_pause_ && random_.chance(0.5)) {
    tasks_.spawn(pause(peer, random_.between({}, patience), random_.between(10ms, 500ms)));
  }
  co_await Sleep(simulation_.world.clock(), patience);
}

Task<> Stories::pause(Peer* peer, Duration after, Duration length) {
  co_await Sleep(simulation_.world.clock(), after);
  if (peer->up() && !peer->host.clock().paused()) {
    simulation_.cluster.note(fmt::format("{} is paused for {} ms", peer->name(), length / 1ms));
    peer->host.clock().pause();
    const std::unique_ptr<Peer, void (*)(Peer*)> paused(peer, [](Peer* it) { it->host.clock().resume(); });
    co_await Sleep(simulation_.world.clock(), length);
  }
}

Task<Answer> Stories::serve(Peer* peer, Verb verb, const Image* image, search::WriteLimit limit) {
  search::Publisher& publisher = peer->node->publisher();
  const search::ListingEdit edit{.name = image->story_listing.value().name, .title = "given up"};
  const auto answer = [](const auto& outcome) { return outcome ? Answer::complete : Answer::busy; };
  switch (verb) {
    case Verb::publish:
      co_return answer(co_await publisher.publish(image->picture.features, edit, limit));
    case Verb::edit:
      co_return answer(co_await publisher.amend(image->picture.id, edit, limit));
    case Verb::remove:
      co_return answer(co_await publisher.remove(image->picture.id, std::nullopt, limit));
    case Verb::remove_by_name:
      co_return answer(co_await publisher.remove_named(edit.name, limit));
  }
}

Task<> Stories::near_twins() {
  std::vector<Image*> family;
  std::vector<Task<Answer>> publishes;
  for (Picture& picture : simulation_.users.painter().paint_family(kFamilySize, kFamilyDescriptors)) {
    family.push_back(&adopt(std::move(picture)));
    publishes.push_back(send(Verb::publish, family.back(), 1s));
  }
  co_await when_all(simulation_.world.clock(), std::move(publishes));
  simulation_.faults.add(Fault::near_twins);
  for (size_t left = kSearchesInAFamily; left > 0 && !simulation_.cluster.running().empty(); --left) {
    const Image& image = *family[random_.chance(0.5) ? 0 : random_.below(family.size())];
    co_await simulation_.users.search_for_copy(simulation_.any_running_peer(), image);
  }
}

}  // namespace mosaic::simulator
