#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "app/client/image_commands.h"
#include "app/client/output.h"
#include "app/client/sync/advice.h"
#include "app/client/sync/file_reader.h"
#include "app/client/sync/former_listings.h"
#include "app/client/sync/notes.h"
#include "app/client/sync/places.h"
#include "app/client/sync/remains.h"
#include "app/shell_word.h"

namespace mosaic::app::client {
namespace {

std::string other_listings(const Json& counts) {
  return (counts.contains("more_listings") ? "at least " : "") +
         counted(counts.at("other_listings").get<size_t>(), "listing");
}

std::string describe(const Json& result) {
  if (result["status"] == "duplicate") {
    return shown(result["file"]) + ": the same image as another that was given\n";
  }
  if (result["status"] == "ignored") {
    return fmt::format("ignored: {}: {}\n", shown(result["file"]), shown(result["message"]));
  }
  const size_t removed = result["removed"];
  std::string line = fmt::format(
      "{}: {}", shown(result["file"]),
      removed > 0 ? (result.contains("at_least") ? "removed at least " : "removed ") + counted(removed, "listing")
                  : "is no longer listed");
  if (result["other_listings"] > 0) {
    line += fmt::format("; searches still find it through {}, of other publishers or under other names",
                        other_listings(result));
  }
  if (const size_t others = result.value("others_of_this_name", 0); others > 0) {
    line += fmt::format("; keeps {} of its name, which `remove --name` would take too", counted(others, "other image"));
  }
  return line + "\n";
}

// `listed` is how many listings it is known to be for. A try that was repeated may have removed them uncounted.
Json remove_at(PeerClient& peer, const std::string& target, size_t listed) {
  Json result = peer.save({.method = "DELETE", .target = target});
  if (peer.was_repeated()) {
    result["removed"] = std::max(result.at("removed").get<size_t>(), listed);
    result["at_least"] = true;
  }
  return result;
}

Json nothing_removed() { return {{"status", "removed"}, {"removed", 0}, {"other_listings", 0}}; }

void add_to(Json& sum, Json part) {
  for (const char* count : {"removed", "other_listings"}) {
    part[count] = part.at(count).get<size_t>() + sum[count].get<size_t>();
  }
  sum.update(part);
}

using NamesOfImages = std::map<search::ImageId, std::set<std::string>>;

NamesOfImages read_names(PeerClient& peer, const std::set<search::ImageId>& ids, sync::Survey& survey) {
  NamesOfImages images;
  for (const search::ImageId id : ids) {
    survey.read_record(peer, id);
    std::set<std::string>& names = images[id];
    for (const sync::Entry& entry : survey.of(id)) {
      if (entry.live) {
        names.insert(entry.live->name);
      }
    }
  }
  return images;
}

Json remove_all(PeerClient& peer, const NamesOfImages& images, const std::optional<std::string>& under) {
  Json result = nothing_removed();
  for (const auto& [id, names] : images) {
    // It is sent even if nothing is listed, to end any publish that is still under way.
    add_to(result, remove_at(peer, with_parameters("/v1/images/" + id.text(), {{"name", under}}),
                             under ? names.count(*under) : names.size()));
  }
  return result;
}

size_t count_namesakes(PeerClient& peer, const std::set<std::string>& names, const std::set<search::ImageId>& own) {
  size_t count = 0;
  for (const std::string& name : names) {
    for (const Json& listing : name.empty() ? Json::array() : peer.listings(name)) {
      count += std::ranges::count(own, listing["id"].get<std::string>(), &search::ImageId::text) == 0 ? 1 : 0;
    }
  }
  return count;
}

// The result for a name that only moves and replacements have ended, or null. Scripts tidy such names after a rename.
Json result_for_old_name(PeerClient& peer, const std::string& name) {
  sync::Survey survey;
  survey.read_endings(peer, {.name = name});
  const std::vector<sync::Entry> ended = survey.named(sync::tag_of(name));
  if (ended.empty() || std::ranges::count(ended, sync::Ending::replaced, &sync::Entry::ending) < std::ssize(ended)) {
    return nullptr;
  }
  Json result = nothing_removed();
  for (const sync::Entry& entry : ended) {
    const size_t listed = std::ranges::count_if(survey.of(entry.key.image), &sync::Entry::is_live);
    add_to(result, {{"removed", 0}, {"other_listings", listed}});
  }
  return result;
}

Rejected not_listed(const InputFile& file, const Json& counts) {
  std::string message = "nothing was removed: you have no listing of this image";
  if (!id_in_place_of(file)) {
    message +=
        ". If the file has changed since, remove it by the id that `mosaic list` shows, or by --name, which takes "
        "every image of that name";
  }
  if (counts["other_listings"] > 0) {
    message += fmt::format(". It has {} that only other publishers can remove", other_listings(counts));
  }
  return {"not_found", message};
}

// Returns whether --delete has ended that listing.
bool erase_texts_if_deleted(PeerClient& peer, const sync::Entry& entry) {
  const auto erase = [](sync::Note& note) { note.texts_when_gone = {}; };
  return entry.ending == sync::Ending::replaced &&
         sync::change_note(peer, entry.key, erase).value_or(sync::Note()).is_gone;
}

// Once a listing has ended, only its note can keep the thumbnail from returning.
void note_withdrawal(PeerClient& peer, sync::Key key) {
  sync::change_note(peer, key, [](sync::Note& note) { note.is_withdrawn = true; });
}

// What --delete has ended would otherwise return with its file.
void remove_deleted_for_good(PeerClient& peer, const std::string& name) {
  sync::Survey survey;
  survey.read_endings(peer, {.name = name});
  for (const sync::Entry& entry : survey.named(sync::tag_of(name))) {
    if (erase_texts_if_deleted(peer, entry)) {
      remove_all(peer, {{entry.key.image, {}}}, name);
    }
  }
}

// `if_none` is the failure to report when nothing was listed.
Json remove_named(PeerClient& peer, const std::string& given, const std::string& if_none) {
  std::map<std::string, size_t> listed{{as_utf8(given), 0}};
  for (const Json& listing : given.empty() ? Json::array() : peer.listings_named_like(as_utf8(given))) {
    ++listed[listing["name"]];
    if (listing.value("thumbnail_withdrawn", false)) {
      note_withdrawal(peer, {sync::tag_of(listing["name"].get<std::string>()),
                             search::ImageId::parse(listing["id"].get<std::string>()).value()});
    }
  }
  Json result = nothing_removed();
  bool found = false;
  for (const auto& [name, count] : listed) {
    try {
      add_to(result, remove_at(peer, with_parameters("/v1/listings", {{"name", name}}), count));
      found = true;
    } catch (const Rejected& rejected) {
      if (rejected.code != "not_found") {
        throw;
      }
      if (peer.was_repeated() && count > 0) {
        add_to(result, {{"removed", count}, {"other_listings", 0}, {"at_least", true}});
        found = true;
      }
    }
  }
  result = found ? result : Json();
  for (const std::string& spelling : std::set{as_utf8(given), composed(as_utf8(given)), decomposed(as_utf8(given))}) {
    result = result.is_null() ? result_for_old_name(peer, spelling) : result;
    remove_deleted_for_good(peer, spelling);
  }
  if (result.is_null()) {
    throw Rejected("not_found", "nothing was removed: " + if_none + "; `mosaic list` shows your names");
  }
  return result;
}

struct PossibleIds {
  std::set<search::ImageId> ids;
  // Those of them that only earlier versions gave it.
  std::set<search::ImageId> former;
  // Why some pages' ids may be missing.
  std::optional<Rejected> unread;
};

// Every id under which the file may be listed.
PossibleIds possible_ids(const InputFile& file, sync::FileReader& reader, ExtractorPool& extractors,
                         sync::Looks& looks) {
  if (const auto given = id_in_place_of(file)) {
    return {.ids = {*given}};
  }
  PossibleIds possible;
  sync::FileContents contents = reader.recall(file);
  for (const FormerId& former : contents.former_ids ? *contents.former_ids : former_ids_of(file, extractors)) {
    possible.ids.insert(former.id);
  }
  possible.former = possible.ids;
  try {
    if (contents.pages.empty()) {
      for (const vision::Features& page : reader.read(file, extractors, contents)) {
        looks.add(search::ImageId::of(page.descriptors), sync::Look::of(page));
      }
    }
  } catch (const Rejected& rejected) {
    // A damaged file may have been published before its damage was noticed.
    if (possible.ids.empty() || rejected.code == "busy") {
      throw;
    }
    possible.unread = rejected;
  }
  for (const sync::FileContents::Page& page : contents.pages) {
    possible.ids.insert(page.id);
    possible.former.erase(page.id);
  }
  return possible;
}

// The pages that cannot be read have the name of one that can.
void require_no_unread_pages(PeerClient& peer, const PossibleIds& possible) {
  for (const search::ImageId id : possible.ids) {
    const Json record = peer.own_record(id.text());
    for (const Json& listing : record.at("listings")) {
      const std::string name = listing["name"];
      if (const size_t images = name.empty() ? 0 : peer.listings(name).size(); images > 1) {
        throw Rejected(possible.unread->code,
                       fmt::format("nothing was removed, since not all its pages can be told ({}). If all {} images of "
                                   "its name are its pages, and none is another file's, run `mosaic remove --name={}`",
                                   possible.unread->what(), images, shell_word(name)));
      }
    }
  }
}

// Takes the former ids that other files have too out of `possible`, and removes only the file's listings of them.
Json remove_from_shared_ids(PeerClient& peer, const InputFile& file, const sync::Survey& survey,
                            PossibleIds& possible) {
  const auto is_of_other_file = [&](sync::Entry entry) {
    entry.note = entry.live ? sync::read_note(peer, entry.key) : std::nullopt;
    return entry.live && !sync::may_be_former_listing(entry, file, sync::tag_of(as_utf8(file.name)));
  };
  Json counts = nothing_removed();
  for (const search::ImageId id : possible.former) {
    const std::vector<sync::Entry> entries = survey.of(id);
    if (std::ranges::none_of(entries, is_of_other_file)) {
      continue;
    }
    possible.ids.erase(id);
    Json of_image = nothing_removed();
    for (const sync::Entry& entry : entries) {
      if (entry.live && !is_of_other_file(entry)) {
        // Each answer counts all that remain.
        of_image["other_listings"] = 0;
        add_to(of_image, remove_all(peer, {{id, {entry.live->name}}}, entry.live->name));
      }
    }
    add_to(counts, of_image);
  }
  return counts;
}

bool is_only_a_name(const InputFile& file) {
  std::error_code ignored;
  return !id_in_place_of(file) && !std::filesystem::exists(file.path, ignored);
}

class Removal {
 public:
  Removal(const PeerOptions& peer, const RemoveOptions& options)
      : options_(options),
        files_(find_input_files(options.targets, SystemFolders::enter)),
        first_name_(files_.size()),
        given_(options.targets.begin(), options.targets.end()),
        workers_(peer, options.jobs),
        reader_(files_.size() > 1),
        of_folders_(files_.size()),
        results_(files_.size()) {
    for (InputFile& file : files_) {
      if (options.under && given_.contains(file.path) && is_only_a_name(file)) {
        throw std::runtime_error(printable(
            fmt::format("nothing was removed: --under takes ids and files, and {} is neither", file.path.string())));
      }
      // What no version can read has not been published.
      file.optional |= !given_.contains(file.path) && !has_image_ending(file.path);
    }
    for (size_t position = 0; position < files_.size(); ++position) {
      of_folders_[position] = {.name = as_utf8(files_[position].name), .place = sync::place_of(files_[position].path)};
    }
    for (const std::string& name : options.names) {
      files_.push_back({.path = name});
    }
  }

  // The pictures go first, so that a catalogue which cannot be read keeps none of them.
  void run(Batch& batch) {
    if (files_.empty()) {
      return;
    }
    batch.run(files_, [&] {
      batch.run_pass_over_rest(workers_, std::bind_front(&Removal::remove_target, this));
      remains_ = finder_.find_remains();
      batch.run_pass_over_rest(workers_, [&](BatchWorker& worker, size_t n) { return remove_remains(worker.peer, n); });
    });
  }

 private:
  struct Result {
    Json counts;
    // Another target has one of its images.
    bool is_shared = false;
    bool was_deleted = false;
    std::optional<Rejected> unread;
  };

  // A bin or a snapshot also holds copies of pictures that are published from elsewhere, and unreadable files.
  bool is_published_from_system_folder(const InputFile& file, BatchWorker& worker) {
    try {
      sync::Survey survey;
      for (const auto& [id, names] :
           read_names(worker.peer, possible_ids(file, reader_, worker.extractors, looks_).ids, survey)) {
        for (const std::string& name : names) {
          if (name.find(file.system_folder + '/') != std::string::npos) {
            return true;
          }
        }
      }
    } catch (const Rejected& rejected) {
      if (rejected.code == "busy") {
        throw;
      }
    }
    return false;
  }

  // Returns null for a file of a folder that may leave earlier scans.
  Json remove_target(BatchWorker& worker, size_t position) {
    const InputFile& file = files_[position];
    if (position >= first_name_) {
      return remove_named(worker.peer, file.path, "you have no listing of that name");
    }
    if (!file.system_folder.empty() && !is_published_from_system_folder(file, worker)) {
      return Json{{"status", "ignored"}, {"message", "no listing of it is named after " + file.system_folder}};
    }
    if (is_only_a_name(file) && !options_.under) {
      return remove_named(worker.peer, file.path, "that is no id, no file, and no name of a listing of yours");
    }
    PossibleIds possible = possible_ids(file, reader_, worker.extractors, looks_);
    if (possible.unread) {
      require_no_unread_pages(worker.peer, possible);
    }
    Result& result = results_[position] = {.unread = possible.unread};
    sync::Survey survey;
    read_names(worker.peer, possible.ids, survey);
    const Json of_shared_ids =
        options_.under ? nothing_removed() : remove_from_shared_ids(worker.peer, file, survey, possible);
    if (!possible.unread && !id_in_place_of(file) &&
        std::ranges::all_of(possible.ids, [&](search::ImageId id) { return survey.of(id).empty(); })) {
      note_looks(worker, file);
    }
    const std::set<std::string> names = remove_images(worker.peer, possible.ids, survey, result);
    add_to(result.counts, of_shared_ids);
    if (options_.under || id_in_place_of(file)) {
      return finish(position);
    }
    if (!given_.contains(file.path)) {
      of_folders_[position].listed_as = names;
      of_folders_[position].images = possible.ids;
      return finder_.leaves_nothing(worker.peer, of_folders_[position]) ? finish(position) : nullptr;
    }
    // One file alone may only be a bad scan, so the others of its name stay.
    return finish(position, count_namesakes(worker.peer, names, possible.ids));
  }

  // So that a sync knows the rescans of a file that it has never seen.
  void note_looks(BatchWorker& worker, const InputFile& file) const {
    sync::NoteBatch looks;
    sync::NoteBatch notes;
    const sync::Note note{.since = last_run_.get(), .features_version = vision::kFeaturesVersion};
    for (const vision::Features& page : read_pages(file, worker.extractors)) {
      const sync::Key key{options_.under ? sync::tag_of(*options_.under) : sync::kEveryName,
                          search::ImageId::of(page.descriptors)};
      looks.add(key.image, sync::Look::of(page));
      looks.add(key, sync::kKeptOut);
      notes.add(key, note, sync::read_stored_note(worker.peer, key));
    }
    looks.save(worker.peer);
    notes.save(worker.peer);
  }

  // Returns the names that they had.
  std::set<std::string> remove_images(PeerClient& peer, const std::set<search::ImageId>& ids, sync::Survey& survey,
                                      Result& result) {
    NamesOfImages images = read_names(peer, ids, survey);
    for (const search::ImageId id : ids) {
      for (const sync::Entry& entry : survey.of(id)) {
        if (!options_.under || entry.key.name == sync::tag_of(*options_.under)) {
          result.was_deleted |= erase_texts_if_deleted(peer, entry);
          if (entry.live && entry.live->is_withdrawn) {
            note_withdrawal(peer, entry.key);
          }
        }
      }
    }
    std::set<std::string> names;
    {
      const std::lock_guard lock(mutex_);
      result.is_shared = std::erase_if(images, [&](const auto& image) { return !begun_.insert(image).second; }) > 0;
      for (const search::ImageId id : ids) {
        names.insert(begun_[id].begin(), begun_[id].end());
      }
    }
    result.counts = remove_all(peer, images, options_.under);
    return names;
  }

  Json remove_remains(PeerClient& peer, size_t position) {
    const sync::Remains& remains = remains_[position];
    for (const sync::Key scan : remains.earlier_scans) {
      const std::string name = finder_.name_of(scan);
      add_to(results_[position].counts, remove_all(peer, {{scan.image, {name}}}, name));
    }
    return remains.doubtful.empty() ? finish(position, remains.namesakes.size()) : failure_for(remains.doubtful);
  }

  Json failure_for(const std::set<sync::Key>& doubtful) const {
    std::vector<std::string> sentences;
    Json advice;
    for (const sync::Key key : doubtful) {
      const std::string name = finder_.name_of(key);
      const std::string command = sync::command_to_remove(key.image, name, workers_.options());
      sentences.push_back(
          fmt::format("{} stays as \"{}\", and may be its earlier scan or another picture. If it should go, run `{}`",
                      key.image.text(), name, command));
      advice.push_back({{"if", key.image.text() + " should go"}, {"run", command}});
    }
    return {{"status", "failed"},
            {"error", "bad_request"},
            {"message", fmt::format("{}", fmt::join(sentences, ". "))},
            {"advice", advice}};
  }

  Json finish(size_t position, size_t namesakes = 0) {
    Result& result = results_[position];
    if (namesakes > 0) {
      result.counts["others_of_this_name"] = namesakes;
    }
    if (result.counts["removed"] != 0 || ((options_.keep_out || result.was_deleted) && !result.unread)) {
      return result.counts;
    }
    if (result.is_shared) {
      return Json{{"status", "duplicate"}};
    }
    if (result.unread) {
      throw Rejected(result.unread->code,
                     fmt::format("nothing was removed: {}. Remove it by --name, which takes every image of that name",
                                 result.unread->what()));
    }
    throw options_.under ? Rejected("not_found", "nothing was removed: you have no such listing of this image")
                         : not_listed(files_[position], result.counts);
  }

  const RemoveOptions& options_;
  // The targets' files, and then the names.
  std::vector<InputFile> files_;
  const size_t first_name_;
  const std::set<std::filesystem::path> given_;
  Workers workers_;
  sync::FileReader reader_;
  sync::Looks looks_{workers_};
  const std::shared_future<uint64_t> last_run_ = std::async(std::launch::deferred, [this] {
    PeerClient peer(workers_.options());
    return sync::read_run_number(peer);
  });
  std::vector<sync::RemovedFile> of_folders_;
  sync::RemainsFinder finder_{of_folders_, workers_, looks_};
  std::vector<Result> results_;
  std::vector<sync::Remains> remains_;
  std::mutex mutex_;
  // Two files may hold one image. A second removal would find nothing, and seem to fail.
  NamesOfImages begun_;
};

}  // namespace

bool remove_images(const PeerOptions& peer, const RemoveOptions& options) {
  if (options.targets.empty() && options.names.empty()) {
    throw std::runtime_error("say what to remove: an id, a file, a folder or a --name");
  }
  if (options.under && !options.names.empty()) {
    throw std::runtime_error("nothing was removed: --under takes ids and files, and does not go with --name");
  }
  Batch batch(peer, describe);
  Removal(peer, options).run(batch);
  return batch.finish();
}

}  // namespace mosaic::app::client
