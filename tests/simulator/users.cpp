#include "tests/simulator/users.h"

#include <fmt/format.h>

#include <array>
#include <deque>

#include "index/postings/lookups.h"

namespace mosaic::simulator {
namespace {

constexpr Duration kReadTime = search::kDefaultSearchTime;
constexpr Duration kGrace = 500ms;
constexpr size_t kScansOfAName = 3;

std::string describe(std::string_view verb, const Image& image, std::string_view name = {}) {
  return fmt::format("{} {} {}", verb, image.picture.id.text().substr(0, 16), name);
}

// Ends a write in its history even if its coordinator stops.
struct PendingWrite {
  ~PendingWrite() {
    if (!ended) {
      history.end(number, users.next_moment(), false);
    }
  }

  Users& users;
  History& history;
  size_t number;
  bool ended = false;
};

}  // namespace

// Lives until its answer, or until its peer stops.
class Users::Request {
 public:
  Request(Users& users, Peer& peer, std::string description, Tally& tally, Duration time_limit)
      : users_(users),
        peer_(peer),
        description_(std::move(description)),
        tally_(tally),
        time_limit_(time_limit),
        outcome_(users.world_.clock()),
        overdue_(peer.host.clock()) {
    ++users_.in_flight_;
  }

  ~Request() {
    constexpr std::array kNames = {"complete", "partial", "busy"};
    users_.world_.note(peer_.name(),
                       fmt::format("#{} {}: {}", users_.moment_, description_, kNames.at(static_cast<size_t>(answer))));
    ++(answer == Answer::complete ? tally_.complete : (answer == Answer::partial ? tally_.partial : tally_.busy));
    --users_.in_flight_;
    outcome_.set(answer);
  }

  Future<Answer> future() const { return outcome_.future(); }

  // Returns the deadline.
  Time begin() {
    users_.world_.note(peer_.name(), fmt::format("#{} {}", users_.moment_ + 1, description_));
    Clock& clock = peer_.host.clock();
    // In two steps, so that a peer that was paused past the deadline has time to notice.
    overdue_.set(clock.now() + time_limit_, [this, &clock] { await_answer(clock); });
    return clock.now() + time_limit_;
  }

  Answer answer = Answer::busy;

 private:
  void await_answer(Clock& clock) {
    const Time limit = clock.now() + kGrace;
    overdue_.set(limit, [this, &clock, limit] {
      if (clock.now() > limit + (kGrace / 10)) {
        await_answer(clock);
      } else {
        users_.checker_.report("promise 4", fmt::format("{} at {} is past its deadline", description_, peer_.name()));
      }
    });
  }

  Users& users_;
  Peer& peer_;
  std::string description_;
  Tally& tally_;
  Duration time_limit_;
  Promise<Answer> outcome_;
  Timer overdue_;
};

Future<Answer> Users::submit(Peer& peer, std::string description, Tally& tally, Duration time_limit,
                             std::function<Task<Answer>(Time)> work) {
  check(peer.up(), "requests go to running peers");
  const auto request = std::make_shared<Request>(*this, peer, std::move(description), tally, time_limit);
  peer.host.clock().post([&peer, request, work = std::move(work)] { peer.requests.spawn(run(request, work)); });
  return request->future();
}

Task<> Users::run(std::shared_ptr<Request> request, std::function<Task<Answer>(Time)> work) {
  request->answer = co_await work(request->begin());
}

Image& Users::new_scans(size_t descriptors) {
  std::vector<Image*> scans(kScansOfAName);
  for (Image*& scan : scans) {
    scan = &new_image(descriptors);
  }
  for (Image* scan : scans) {
    scan->scans = scans;
  }
  return *scans.front();
}

Future<Answer> Users::replace(Peer& peer, Image& scan, Duration time_limit) {
  check(peer.number % Cluster::kPublishers == publisher_of_scans(scan), "scans have one publisher");
  return publish(peer, scan, own_name_of(*scan.scans.front()), time_limit);
}

Future<Answer> Users::publish(Peer& peer, Image& image, std::string name, Duration time_limit) {
  const Write write{.listing = {.publisher = peer.number % Cluster::kPublishers, .name = std::move(name)}};
  return submit(peer, describe("publish", image, write.listing.name), writes_, time_limit,
                [this, &peer, &image, write](Time deadline) { return run_write(&peer, &image, write, deadline); });
}

Future<Answer> Users::remove(Peer& peer, Image& image, std::optional<std::string> name, Duration time_limit) {
  const Write write{.kind = name ? Write::Kind::remove_one : Write::Kind::remove_all,
                    .listing = {.publisher = peer.number % Cluster::kPublishers, .name = name.value_or("")}};
  return submit(peer, describe("remove", image, write.listing.name), writes_, time_limit,
                [this, &peer, &image, write](Time deadline) { return run_write(&peer, &image, write, deadline); });
}

Future<Answer> Users::remove_by_name(Peer& peer, Image& image, Duration time_limit) {
  const Write write{.kind = Write::Kind::remove_by_name,
                    .listing = {.publisher = peer.number % Cluster::kPublishers, .name = own_name_of(image)}};
  return submit(peer, describe("remove by name", image, write.listing.name), writes_, time_limit,
                [this, &peer, &image, write](Time deadline) { return run_write(&peer, &image, write, deadline); });
}

Future<Answer> Users::edit(Peer& peer, Image& image, std::string title, Duration time_limit) {
  return submit(peer, describe("edit", image, title), writes_, time_limit,
                [this, &peer, &image, title](Time deadline) { return run_edit(&peer, &image, title, deadline); });
}

Future<Answer> Users::search(Peer& peer, const Image& image) {
  return submit(peer, describe("search", image), reads_, kReadTime,
                [this, &peer, &image](Time) { return run_search(&peer, &image, true); });
}

Future<Answer> Users::search_for_copy(Peer& peer, const Image& image) {
  return submit(peer, describe("search for a copy of", image), reads_, kReadTime,
                [this, &peer, &image](Time) { return run_search(&peer, &image, false); });
}

Future<Answer> Users::get(Peer& peer, const Image& image) {
  return submit(peer, describe("get", image), reads_, kReadTime,
                [this, &peer, &image](Time deadline) { return run_get(&peer, &image, deadline); });
}

Future<Answer> Users::look_up(Peer& peer, const Image& image) {
  return submit(peer, describe("look up", image), reads_, kReadTime,
                [this, &peer, &image](Time deadline) { return run_lookups(&peer, &image, deadline); });
}

Task<Answer> Users::run_write(Peer* peer, Image* image, Write write, Time deadline) {
  const Time began = world_.now();
  const bool must_outlive_a_machine = checker_.must_outlive_a_machine();
  write.span.began = next_moment();
  std::deque<PendingWrite> pending;
  pending.emplace_back(*this, image->history, image->history.begin(write));
  // To the other scans, a replacement is a removal.
  const std::vector<Image*> scans = image->predecessor != nullptr ? std::vector{image->predecessor} : image->scans;
  for (Image* scan : scans) {
    if (scan != image) {
      pending.emplace_back(*this, scan->history,
                           scan->history.begin({Write::Kind::remove_one, write.listing, write.span}));
    }
  }
  search::Publisher& publisher = peer->node->publisher();
  std::optional<search::Failure> failure;
  if (!scans.empty()) {
    const auto outcome =
        co_await publisher.replace(painter_.as_published(image->picture), {.name = write.listing.name}, deadline);
    failure = outcome ? std::nullopt : std::optional(outcome.failure());
  } else if (write.kind == Write::Kind::publish) {
    const auto outcome =
        co_await publisher.publish(painter_.as_published(image->picture), {.name = write.listing.name}, deadline);
    failure = outcome ? std::nullopt : std::optional(outcome.failure());
  } else if (write.kind == Write::Kind::remove_by_name) {
    const auto outcome = co_await publisher.remove_named(write.listing.name, deadline);
    failure = outcome ? std::nullopt : std::optional(outcome.failure());
  } else {
    const auto name = write.kind == Write::Kind::remove_one ? std::optional(write.listing.name) : std::nullopt;
    const auto outcome = co_await publisher.remove(image->picture.id, name, deadline);
    failure = outcome ? std::nullopt : std::optional(outcome.failure());
  }
  write.span.ended = next_moment();
  for (PendingWrite& part : pending) {
    part.history.end(part.number, write.span.ended, !failure);
    part.ended = true;
  }
  if (failure) {
    checker_.failure_is_busy(*failure);
    co_return Answer::busy;
  }
  replicas_.check_image(*image, next_moment());
  if (write.kind == Write::Kind::publish) {
    checker_.acknowledged_postings_have_three_copies(*image, write.span, began);
    if (must_outlive_a_machine && image->scans.empty()) {
      checker_.acknowledged_postings_are_on_two_machines(*image, write.span);
    }
  }
  co_return Answer::complete;
}

Task<Answer> Users::run_edit(Peer* peer, Image* image, std::string title, Time deadline) {
  const ListingId listing = image->story_listing.value();
  Span span{.began = next_moment()};
  // Beside a replacement it may count as the later of the two, and then the listing stays.
  std::optional<PendingWrite> staying;
  if (std::ranges::count(images_, image, &Image::predecessor) > 0 &&
      image->history.of_listing(listing, {span.began, span.began}) != Expected::absent) {
    staying.emplace(*this, image->history, image->history.begin({Write::Kind::publish, listing, span}));
  }
  const auto outcome =
      co_await peer->node->publisher().amend(image->picture.id, {.name = listing.name, .title = title}, deadline);
  span.ended = next_moment();
  if (!outcome && outcome.failure().kind != search::Failure::Kind::not_found) {
    checker_.failure_is_busy(outcome.failure());
    co_return Answer::busy;
  }
  checker_.edit_needs_a_listing(*image, span, static_cast<bool>(outcome));
  co_return outcome ? Answer::complete : Answer::partial;
}

Task<Answer> Users::run_search(Peer* peer, const Image* image, bool identical) {
  Span read{.began = next_moment()};
  const auto answer = co_await peer->node->searcher().search(
      {.image = identical ? image->picture.features : painter_.with_one_descriptor_changed(image->picture)});
  read.ended = next_moment();
  if (!answer) {
    checker_.failure_is_busy(answer.failure());
    co_return Answer::busy;
  }
  checker_.published_image_is_top(*image, read, *answer, identical);
  for (const search::SearchResult& result : answer->results) {
    checker_.listings_are_current(result.record, read);
  }
  checker_.words_add_up(*answer, image->picture.codes.size());
  co_return answer->partial() ? Answer::partial : Answer::complete;
}

Task<Answer> Users::run_get(Peer* peer, const Image* image, Time deadline) {
  Span read{.began = next_moment()};
  const auto record = co_await peer->node->get(image->picture.id, search::RecordQuery::Extra::body, deadline);
  read.ended = next_moment();
  if (!record && record.failure().kind != search::Failure::Kind::not_found) {
    checker_.failure_is_busy(record.failure());
    co_return Answer::busy;
  }
  checker_.published_image_has_record(*image, read, record ? &*record : nullptr);
  if (record) {
    checker_.listings_are_current(*record, read);
  }
  co_return Answer::complete;
}

Task<Answer> Users::run_lookups(Peer* peer, const Image* image, Time deadline) {
  const Moment began = next_moment();
  const std::optional<search::Record> record = co_await peer->node->records().read(
      search::RecordQuery::of(image->picture.id, search::RecordQuery::Extra::filed_body), deadline);
  if (!record) {
    co_return Answer::partial;
  }
  Answer outcome = Answer::complete;
  std::vector<size_t> ordinals;
  std::optional<index::Lookups> lookups;
  dht::ReadSession session(
      peer->node->dht().reads(), deadline,
      [&](uint64_t tag, std::optional<std::string_view> answer) { lookups->on_read(tag, answer); });
  index::Index& index = peer->node->index();
  lookups.emplace(index, session, [&](uint32_t lookup, const storage::Nearest* answer) {
    if (answer == nullptr) {
      outcome = Answer::partial;
    } else {
      checker_.answered_lookup_has_posting(*image, ordinals[lookup], {.began = began, .ended = moment_ + 1}, *answer);
    }
  });
  for (size_t ordinal = 0; ordinal < image->picture.codes.size(); ++ordinal) {
    if (const vision::Code& code = image->picture.codes[ordinal];
        !painter_.is_watermark(code) && !image->picture.has_near_twins) {
      ordinals.push_back(ordinal);
      lookups->add({.word = record->filing.word_of(ordinal), .code = code});
    }
  }
  co_await session.finish();
  co_return outcome;
}

}  // namespace mosaic::simulator
