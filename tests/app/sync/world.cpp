#include "tests/app/sync/world.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/hash.h"

namespace mosaic::app::client::sync {
namespace {

constexpr Picture kCover{.work = 99};

std::string describe(const Action& action) {
  constexpr std::array kVerbs{"create",
                              "create document",
                              "rescan",
                              "rescan elsewhere",
                              "rot",
                              "cut",
                              "move",
                              "copy",
                              "swap",
                              "erase",
                              "entitle",
                              "withdraw",
                              "remove name",
                              "remove image",
                              "sync as earlier version",
                              "sync"};
  std::string line = fmt::format("\n{} {}/{} {}/{}", kVerbs.at(static_cast<size_t>(action.verb)), action.folder,
                                 action.name, action.other_folder, action.other_name);
  for (const auto& [is_on, word] : {std::pair(action.replace, " replace"),
                                    {action.alone, " alone"},
                                    {action.force, " force"},
                                    {action.has_chosen_names, " chosen"},
                                    {action.no_thumbnails, " no-thumbnails"},
                                    {action.gives_text, " text"}}) {
    line += is_on ? word : "";
  }
  return line + (action.most_writes == SIZE_MAX ? "" : fmt::format(" {} writes", action.most_writes));
}

void promise(bool is_kept, const char* or_else) {
  if (!is_kept) {
    throw BrokenPromise(or_else);
  }
}

template <typename Test>
bool has(const Holdings& holdings, const Test& test) {
  return std::ranges::any_of(holdings.all(), [&](const auto& pair) { return test(pair.second); });
}

uint32_t work_of(const Entry& entry) { return Picture::of(entry.key.image).work; }

Holdings after_all_of(const Plan& plan, Holdings holdings) {
  for (const Stage& stage : plan.stages) {
    for (const Write& write : stage) {
      write.apply_to(holdings);
    }
  }
  return holdings;
}

// Files take turns at random within each stage.
std::vector<Write> in_any_order(const Plan& plan, std::minstd_rand& chance) {
  std::vector<Write> writes;
  for (Stage stage : plan.stages) {
    while (!stage.empty()) {
      const auto next = std::ranges::find(stage, stage[chance() % stage.size()].file, &Write::file);
      writes.push_back(*next);
      stage.erase(next);
    }
  }
  return writes;
}

}  // namespace

struct World::Attempt {
  std::vector<File> files;
  Run run;
  Plan plan;

  static bool holds(const File& file, ImageId image) { return std::ranges::count(file.pages, image, &Page::id) > 0; }
};

World::World(bool has_true_looks, uint32_t seed) : has_true_looks_(has_true_looks), seed_(seed), chance_(seed) {
  for (const Verb verb : {Verb::create, Verb::sync, Verb::entitle}) {
    take({.verb = verb, .name = "1"});
    take({.verb = verb, .name = "2"});
  }
  story_.clear();
}

Resemblance World::compare(ImageId page, ImageId other) {
  const Picture one = Picture::of(page);
  const Picture two = Picture::of(other);
  const bool by_chance = hash64(bytes_of(std::array{std::min(page, other), std::max(page, other)}), seed_) % 3 == 0;
  return {.is_alike = has_true_looks_ || page == other ? one.work == two.work : by_chance,
          .shares_features = one.work == two.work && one.scan == two.scan};
}

void World::take(const Action& action) {
  story_ += describe(action);
  if (action.verb == Verb::sync) {
    sync(action);
  } else if (action.verb == Verb::sync_as_earlier_version) {
    sync_as_earlier_version(action.folder);
  } else if (action.verb >= Verb::entitle) {
    change_listings(action);
  } else {
    change_files(action);
  }
}

void World::change_files(const Action& action) {
  std::map<std::string, Pages>& files = disk_[action.folder];
  if (action.verb == Verb::create || action.verb == Verb::create_document) {
    const Picture fresh{.work = 100 + ++clock_};
    files[action.name] = action.verb == Verb::create ? Pages{fresh} : Pages{kCover, fresh};
  }
  if (!files.contains(action.name)) {
    return;
  }
  Pages pages = files[action.name];
  if (action.verb == Verb::erase || action.verb == Verb::move) {
    files.erase(action.name);
  }
  if (action.verb == Verb::copy || action.verb == Verb::move) {
    disk_[action.other_folder][action.other_name] = pages;
  } else if (action.verb == Verb::swap && files.contains(action.other_name)) {
    std::swap(files[action.name], files[action.other_name]);
  } else if (action.verb == Verb::cut && !pages.empty()) {
    files[action.name].pop_back();
  } else if (action.verb == Verb::rot && !pages.empty()) {
    pages.back().is_rotten = true;
    disk_[action.other_folder][action.name] = pages;
  } else if ((action.verb == Verb::rescan || action.verb == Verb::rescan_elsewhere) && !pages.empty()) {
    pages.back() = {.work = pages.back().work, .scan = ++clock_};
    disk_[action.other_folder][action.verb == Verb::rescan ? action.name : action.other_name] = pages;
  }
}

void World::change_listings(const Action& action) {
  Entries named = network_.named(tag_of(action.name));
  std::erase_if(named, [](const Entry* entry) { return !entry->live; });
  if (named.empty()) {
    return;
  }
  const Entry& chosen = *named.back();
  for (const auto& [key, entry] : network_.all()) {
    if (!entry.live) {
      continue;
    }
    Listing listing = *entry.live;
    if (action.verb == Verb::entitle && key == chosen.key) {
      ++clock_;
      work_of_text_[listing.texts[clock_ % 2] = fmt::format("T{}", clock_)] = work_of(entry);
    }
    listing.is_withdrawn |= action.verb == Verb::withdraw && work_of(entry) == work_of(chosen);
    network_.put(key, listing);
    if ((action.verb == Verb::remove_name && key.name == chosen.key.name) ||
        (action.verb == Verb::remove_image && key.image == chosen.key.image)) {
      network_.end(key, Ending::removed);
    }
  }
}

void World::sync_as_earlier_version(int folder) {
  Holdings without_notes;
  for (const auto& [key, entry] : network_.all()) {
    if (entry.live) {
      without_notes.put(key, *entry.live);
    } else if (entry.was_listed()) {
      without_notes.end(key, Ending::removed);
    }
  }
  for (const auto& [name, pages] : disk_[folder]) {
    for (const Picture& page : pages) {
      if (const Key key{tag_of(name), page.id()}; !without_notes.at(key).live) {
        without_notes.put(key, {.name = name});
      }
    }
  }
  network_ = std::move(without_notes);
}

World::Attempt World::attempt(const Action& action, Holdings& holdings, const GivenTexts& given) {
  Attempt sync;
  std::set<std::string> unread;
  for (const auto& [name, pages] : disk_[action.folder]) {
    if (pages.empty() || (action.alone && name != action.name)) {
      unread.insert(name);
      continue;
    }
    File& file = sync.files.emplace_back(File{.name = name,
                                              .naming = action.has_chosen_names ? Naming::option : Naming::path,
                                              .given = name == action.name ? given : GivenTexts(),
                                              .collection = static_cast<Collection>(action.folder + 2),
                                              .place = Place{hash64(name, action.folder)}});
    std::ranges::transform(pages, std::back_inserter(file.pages), [](Picture page) { return Page{.id = page.id()}; });
    for (const Entry* entry : holdings.named(tag_of(name))) {
      const auto is_its_copy = [&](Picture page) { return page.work == Picture::of(entry->key.image).work; };
      if (entry->live && !entry->note && std::ranges::any_of(pages, is_its_copy)) {
        file.unnoted_copies.insert(entry->key.image);
      }
    }
  }
  sync.run = {.replace = action.replace,
              .force = action.force,
              .no_thumbnails = action.no_thumbnails,
              .is_alone = action.alone,
              .number = ++clock_,
              .is_of_unread_file = [unread](const Entry& entry) { return unread.contains(entry.live->name); }};
  sync.plan = make_plan(sync.files, holdings, sync.run, *this);
  return sync;
}

void World::sync(const Action& action) {
  GivenTexts given;
  if (action.gives_text) {
    given[clock_ % 2] = clock_ % 5 > 0 ? fmt::format("G{}", clock_) : "";
  }
  const Holdings before = network_;
  const Attempt sync = attempt(action, network_, given);
  promise(network_ == before, "planning changed the holdings");
  is_overruled_ |= sync.run.is_vouched_for() && action.replace;
  release_texts_of_whole_documents(sync);
  for (const auto& [file, doubts] : sync.plan.doubts) {
    doubts_seen_.insert(doubts.front().kind);
  }
  Holdings now = network_;
  Holdings broken_off = network_;
  size_t count = 0;
  for (const Write& write : in_any_order(sync.plan, chance_)) {
    promise(!write.ended_key() || now.at(*write.ended_key()).live, "a listing was ended twice");
    write.apply_to(now);
    check_nothing_is_lost(sync, now);
    check_nothing_returns(sync, now);
    if (++count <= action.most_writes) {
      write.apply_to(broken_off);
    }
  }
  promise(make_plan(sync.files, now, sync.run, *this).stages.empty(), "a second run changed something");
  check_skips(sync, now);
  if (!sync.plan.doubts.empty() && !action.alone) {
    check_advice(action, sync, now);
  }
  network_ = std::move(broken_off);
}

// A text that all pages of a document have is also for a page that it gains, unless it has lost another.
void World::release_texts_of_whole_documents(const Attempt& sync) {
  for (const File& file : sync.files) {
    Entries had = network_.named(tag_of(file.name));
    std::erase_if(had, [&](const Entry* one) {
      return !one->live || !(may_be_earlier_image(*one, file) || Attempt::holds(file, one->key.image));
    });
    std::erase_if(work_of_text_, [&](const auto& text) {
      return !had.empty() && file.pages.size() > 1 && std::ranges::all_of(had, [&](const Entry* one) {
        return std::ranges::count(one->live->texts, text.first) > 0 &&
               std::ranges::any_of(file.pages, [&](const Page& page) { return page.id.key == one->key.image.key; });
      });
    });
  }
}

void World::check_nothing_is_lost(const Attempt& sync, const Holdings& now) const {
  for (const auto& [key, was] : network_.all()) {
    if (!was.live) {
      continue;
    }
    const auto has_its_name = [&](const File& file) { return file.name == was.live->name; };
    const auto holds_it = [&](const File& file) { return Attempt::holds(file, key.image); };
    for (size_t place = 0; place < was.live->texts.size(); ++place) {
      const std::string& text = was.live->texts[place];
      const auto gives_another = [&](const File& one) {
        return one.given[place] && (has_its_name(one) || holds_it(one));
      };
      promise(text.empty() || has(now, [&](const Entry& one) { return one.live && one.live->texts[place] == text; }) ||
                  std::ranges::any_of(sync.files, gives_another),
              "a text was lost");
    }
    if (const std::optional<Listing>& listing = now.at(key).live) {
      const auto shows_it = [&](const File& one) {
        return holds_it(one) || (one.has_chosen_name() && one.unnoted_copies.contains(key.image));
      };
      promise(was.note || was.live->is_withdrawn || !listing->is_withdrawn || std::ranges::any_of(sync.files, shows_it),
              "a namesake lost its thumbnail");
      continue;
    }
    const auto successor = std::ranges::find_if(sync.files, has_its_name);
    const bool is_replaced = sync.run.replace && successor != sync.files.end();
    const auto has_arrived = [&](const Entry& one) {
      const Entry& then = network_.at(one.key);
      return one.live && one.note && one.key.image == key.image &&
             (!then.live || !then.note || then.note->collection != one.note->collection);
    };
    promise(is_replaced || (was.note && was.note->is_moving) || has(now, has_arrived), "a deleted file lost its name");
    if (!has(now, [&](const Entry& one) { return one.live && one.key.image == key.image; })) {
      promise(is_replaced && std::ranges::none_of(sync.files, holds_it), "a picture was lost");
      promise(successor->has_chosen_name() || (was.note && was.note->collection == successor->collection),
              "another folder's picture was lost");
      promise(sync.run.is_vouched_for() || !has_true_looks_ ||
                  std::ranges::any_of(successor->pages, [&](const Page& page) { return page.id.key == key.image.key; }),
              "another work replaced a picture unasked");
      Picture rotten = Picture::of(key.image);
      rotten.is_rotten = true;
      // The user who published the rotten picture first has made it the one that may return.
      const auto was_first = [&](const Entry& one) {
        return one.key.image == rotten.id() && one.note && one.note->since <= was.note->since;
      };
      promise(sync.run.force || !was.note || !Attempt::holds(*successor, rotten.id()) || has(network_, was_first),
              "rot won");
    }
  }
}

void World::check_nothing_returns(const Attempt& sync, const Holdings& now) const {
  for (const auto& [key, entry] : now.all()) {
    if (!entry.live) {
      continue;
    }
    const auto was = [&](const auto& state, const auto& kinship) {
      return has(network_, [&](const Entry& old) { return std::invoke(state, old) && kinship(old); });
    };
    const auto is_itself = [&](const Entry& old) { return old.key == key; };
    const auto is_same_image = [&](const Entry& old) { return old.key.image == key.image; };
    const auto is_same_work = [&](const Entry& old) { return work_of(old) == work_of(entry); };
    const auto is_known_scan = [&](const Entry& old) { return has_true_looks_ && is_same_work(old) && old.note; };
    const bool was_listed = was(&Entry::is_live, is_same_image);
    const auto is_kin = [&](const Entry& old) { return was_listed ? is_same_image(old) : is_known_scan(old); };
    const auto is_hidden = [](const Entry& old) { return old.live && old.live->is_withdrawn; };
    const auto is_shown = [](const Entry& old) { return old.live && !old.live->is_withdrawn; };
    if (was(is_hidden, is_itself) || (was(is_hidden, is_kin) && !was(is_shown, is_kin))) {
      promise(entry.live->is_withdrawn || (sync.run.force && !sync.run.replace), "a thumbnail came back");
    }
    if (!network_.at(key).live && !sync.run.is_vouched_for()) {
      promise(!was(&Entry::is_removed, is_itself), "a removed listing came back");
      promise(was_listed || !was(&Entry::is_removed, is_same_image), "a removed image came back");
      promise(was(&Entry::is_live, is_same_work) || !was(&Entry::is_removed, is_known_scan),
              "a removed work came back");
    }
    for (const std::string& text : entry.live->texts) {
      promise(!has_true_looks_ || is_overruled_ || !work_of_text_.contains(text) ||
                  work_of_text_.at(text) == work_of(entry),
              "a text went to another work");
    }
  }
}

void World::check_skips(const Attempt& sync, const Holdings& after) {
  for (size_t place = 0; place < sync.files.size(); ++place) {
    const NameTag name = tag_of(sync.files[place].name);
    for (const Page& page : sync.files[place].pages) {
      const bool has_changed_back = has(network_, [&](const Entry& one) {
        return one.live && one.note && one.note->place == sync.files[place].place &&
               !Attempt::holds(sync.files[place], one.key.image);
      });
      const auto is_reason = [&](const Entry& dead) {
        return (has_changed_back ? dead.is_removed() : dead.ending != Ending::none) &&
               (dead.key.image == page.id || (dead.key.name == name && compare(page.id, dead.key.image).is_alike));
      };
      promise(after.at({name, page.id}).live || sync.plan.doubts.contains(place) || has(network_, is_reason),
              "a needless skip");
    }
  }
}

// Giving each failed file alone, with all its texts, and claiming the namesakes that it names, leaves no doubt.
void World::check_advice(const Action& action, const Attempt& sync, Holdings after) {
  std::set<std::string> failed;
  for (const auto& [file, doubts] : sync.plan.doubts) {
    Action lone = action;
    lone.alone = lone.force = true;
    lone.name = *failed.insert(sync.files[file].name).first;
    Attempt answer = attempt(lone, after, {"a", "b", "c"});
    for (const Doubt& doubt : answer.plan.doubts[0]) {
      if (doubt.kind == Doubt::Kind::unnoted_earlier || doubt.kind == Doubt::Kind::unnoted_thumbnail) {
        answer.run.earlier_scans.insert(doubt.other->image);
      }
    }
    after = after_all_of(make_plan(answer.files, after, answer.run, *this), after);
  }
  const Attempt again = attempt(action, after, {});
  for (const auto& [file, doubts] : again.plan.doubts) {
    promise(!failed.contains(again.files[file].name), "the advice did not help");
  }
}

}  // namespace mosaic::app::client::sync
