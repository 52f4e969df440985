#include "tests/simulator/editors.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace mosaic::simulator {
namespace {

constexpr size_t kNames = 24;
constexpr Duration kLongestGap = 600ms;
constexpr const char* kWithdrawn = "withdrawn";

std::string part_of(const search::Label& label, size_t part) {
  if (part == search::kThumbnailPart) {
    return label.thumbnail_withdrawn ? kWithdrawn : "";
  }
  return label.*search::Label::kTexts.at(part);
}

// It is `partial` if there is no such listing.
Task<Answer> amend(Peer* peer, search::ImageId id, search::ListingEdit edit, Time deadline) {
  const auto outcome = co_await peer->node->publisher().amend(id, std::move(edit), deadline);
  if (outcome) {
    co_return Answer::complete;
  }
  co_return outcome.failure().kind == search::Failure::Kind::busy ? Answer::busy : Answer::partial;
}

// It is `partial` if it says that it has replaced nothing. A side that has neither the old record nor its catalogue
// entry cannot end it: journal/bugs/replacement-misses-the-other-side.md
Task<Answer> replace_by(Peer* peer, const Image* rescan, Time deadline) {
  const search::ListingEdit edit{.name = rescan->story_listing.value().name};
  const auto outcome = co_await peer->node->publisher().replace(rescan->picture.features, edit, deadline);
  if (!outcome) {
    co_return Answer::busy;
  }
  co_return outcome->replaced > 0 ? Answer::complete : Answer::partial;
}

}  // namespace

Editors::Editors(Simulation& simulation)
    : simulation_(simulation), random_(simulation.world.random()), next_write_(simulation.world.clock()) {
  while (names_.size() < kNames) {
    Name& name = names_.emplace_back(&simulation.users.new_image());
    Peer& peer = simulation.any_running_peer();
    name.image->story_listing = {.publisher = peer.number % Cluster::kPublishers, .name = own_name_of(*name.image)};
    name.allowed.fill({""});
    simulation.world.run(simulation.users.publish(peer, *name.image, own_name_of(*name.image)));
    for (size_t part = 0; part < search::kListingParts; ++part) {
      simulation.world.run(edit(&name, &peer, part));
    }
    if (random_.chance(0.3)) {
      name.rescan = &simulation.users.new_image();
      name.rescan->story_listing = name.image->story_listing;
    }
  }
}

Peer* Editors::peer_for(const Name& name) {
  std::vector<Peer*> peers = simulation_.cluster.running();
  const size_t publisher = name.image->story_listing.value().publisher;
  std::erase_if(peers, [&](Peer* peer) { return peer->number % Cluster::kPublishers != publisher; });
  return peers.empty() ? nullptr : peers[random_.below(peers.size())];
}

void Editors::keep_writing() {
  next_write_.set(simulation_.world.now() + random_.between({}, kLongestGap), [this] { keep_writing(); });
  Name& name = names_[random_.below(names_.size())];
  if (Peer* peer = peer_for(name); peer != nullptr && !std::exchange(name.is_being_written, true)) {
    writes_.spawn(write(&name, peer));
  }
}

Task<> Editors::write(Name* name, Peer* peer) {
  if (name->rescan != nullptr) {
    co_await replace(name, peer);
  } else if (random_.chance(0.3)) {
    co_await simulation_.users.publish(*peer, *name->image, name->image->story_listing.value().name);
  } else {
    co_await edit(name, peer, random_.below(search::kListingParts));
  }
  name->is_being_written = false;
}

Task<> Editors::replace(Name* name, Peer* peer) {
  Users& users = simulation_.users;
  Image* rescan = name->rescan;
  const ListingId listing = rescan->story_listing.value();
  const Span span{.began = users.next_moment()};
  const size_t publish = rescan->history.begin({Write::Kind::publish, listing, span});
  const size_t removal = name->image->history.begin({Write::Kind::remove_one, listing, span});
  Future<Answer> answered = users.write(*peer, fmt::format("replace {} by {}", listing.name, rescan->picture.id.text()),
                                        [=](Time deadline) { return replace_by(peer, rescan, deadline); });
  const Answer answer = co_await answered;
  rescan->history.end(publish, users.next_moment(), answer != Answer::busy);
  name->image->history.end(removal, users.next_moment(), answer == Answer::complete);
  if (answer == Answer::complete) {
    name->image = std::exchange(name->rescan, nullptr);
  }
}

Task<> Editors::edit(Name* name, Peer* peer, size_t part) {
  search::ListingEdit edit{.name = name->image->story_listing.value().name};
  std::string value;
  if (part == search::kThumbnailPart) {
    edit.withdraws_thumbnail = random_.chance(0.6);
    value = *edit.withdraws_thumbnail ? kWithdrawn : "";
  } else {
    value = random_.chance(0.2) ? "" : std::to_string(++edits_);
    *std::array{&edit.title, &edit.url, &edit.rights}.at(part) = value;
  }
  const search::ImageId id = name->image->picture.id;
  Future<Answer> answered =
      simulation_.users.write(*peer, fmt::format("set part {} of {} to '{}'", part, id.text(), value),
                              [=](Time deadline) { return amend(peer, id, edit, deadline); });
  const Answer answer = co_await answered;
  if (answer == Answer::complete) {
    name->allowed.at(part) = {value};
  } else if (answer == Answer::busy) {
    name->allowed.at(part).insert(value);
  }
}

std::optional<search::Label> Editors::read_label(const Image& image) {
  Peer& peer = simulation_.any_running_peer();
  const std::optional<search::Record> record = simulation_.world.run(
      peer.node->records().read(search::RecordQuery::of(image.picture.id), peer.host.clock().now() + kWriteTime));
  return record && record->live() ? std::optional(record->listings.front().label) : std::nullopt;
}

void Editors::require_every_part() {
  for (const Name& name : names_) {
    std::optional<search::Label> label = read_label(*name.image);
    if (!label && name.rescan != nullptr) {
      label = read_label(*name.rescan);
    }
    const std::string id = name.image->picture.id.text();
    if (!label && name.image->history.any_acknowledged()) {
      simulation_.checker.report("edits", fmt::format("the name of {} has no listing that can be read", id));
    }
    for (size_t part = 0; label && part < search::kListingParts; ++part) {
      if (const std::string found = part_of(*label, part); !name.allowed.at(part).contains(found)) {
        simulation_.checker.report(
            "edits", fmt::format("part {} of {} is '{}', and none of {}", part, id, found, name.allowed.at(part)));
      }
    }
  }
}

}  // namespace mosaic::simulator
