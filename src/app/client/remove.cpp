#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "app/client/image_commands.h"
#include "app/client/output.h"
#include "app/client/published_files.h"
#include "app/shell_word.h"

namespace mosaic::app::client {
namespace {

std::string describe(const Json& result) {
  if (result["status"] == "duplicate") {
    return shown(result["file"]) + ": the same image as another that was given\n";
  }
  if (result["status"] == "ignored") {
    return fmt::format("ignored: {}: {}\n", shown(result["file"]), shown(result["message"]));
  }
  const size_t removed = result["removed"];
  const size_t left = result["other_listings"];
  std::string line = fmt::format(
      "{}: {}", shown(result["file"]),
      removed > 0 ? (result.contains("at_least") ? "removed at least " : "removed ") + counted(removed, "listing")
                  : "is no longer listed");
  if (left > 0) {
    line += fmt::format("; searches still find it through {}, of other publishers or under other names",
                        counted(left, "listing"));
  }
  if (const size_t others = result.value("others_of_this_name", 0); others > 0) {
    line += fmt::format("; keeps {} of its name, which `remove --name` would take too", counted(others, "other image"));
  }
  return line + "\n";
}

// `listed` is how many listings it is known to be for. A try that was repeated may have removed them uncounted.
Json remove_at(PeerClient& peer, const std::string& target, size_t listed) {
  Json result = peer.call({.method = "DELETE", .target = target}, "removed");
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

NamesOfImages read_names(PeerClient& peer, const std::set<search::ImageId>& ids) {
  NamesOfImages images;
  for (const search::ImageId id : ids) {
    const Json record = peer.own_record(id.text());
    std::set<std::string>& names = images[id];
    for (const Json& listing : record.at("listings")) {
      names.insert(listing["name"].get<std::string>());
    }
  }
  return images;
}

Json remove_all(PeerClient& peer, const NamesOfImages& images) {
  Json result = nothing_removed();
  for (const auto& [id, names] : images) {
    // It is sent even if nothing is listed, to end any publish that is still under way.
    add_to(result, remove_at(peer, "/v1/images/" + id.text(), names.size()));
  }
  return result;
}

// An image that has been published from another path since is that file's.
bool is_earlier_scan(const std::string& id, const InputFile& file, const PublishedFiles& published) {
  const PublishedFiles::State* here = published.state_with_or_after(file.path, id);
  if (const PublishedFiles::State* moved = published.last_state_of_moved(file.path);
      here == nullptr && moved != nullptr && std::ranges::count(moved->ids, id, &search::ImageId::text) > 0) {
    here = moved;
  }
  const PublishedFiles::State* latest = published.latest_state_with(id);
  return here != nullptr && (latest == nullptr || latest->order <= here->order) &&
         !published.went_elsewhere_before_upgrade(file.path, id);
}

// The name under which the file was last published, where an image other than its `own` keeps it. Earlier names do not
// count, since one path may serve for many works in turn.
std::set<std::string> last_names_of(PeerClient& peer, const InputFile& file, const std::set<search::ImageId>& own,
                                    const PublishedFiles& published) {
  std::set<search::ImageId> ids = published.images_once_at(file.path);
  if (const PublishedFiles::State* moved = published.last_state_of_moved(file.path)) {
    ids.insert(moved->ids.begin(), moved->ids.end());
  }
  std::erase_if(ids, [&](search::ImageId id) { return own.contains(id); });
  const PublishedFiles::State* last = published.last_state(file.path);
  std::set<std::string> last_names;
  for (const auto& [id, names] : read_names(peer, ids)) {
    for (const std::string& name : names) {
      const PublishedFiles::State* named = published.state_named(file.path, name);
      if ((named != nullptr && last != nullptr && named->order >= last->order) ||
          published.was_last_named(file.path, name)) {
        last_names.insert(name);
      }
    }
  }
  return last_names;
}

bool has_changed(const InputFile& file, const std::set<search::ImageId>& own, const PublishedFiles& published) {
  const PublishedFiles::State* last = published.last_state(file.path);
  last = last != nullptr ? last : published.last_state_of_moved(file.path);
  return last == nullptr || !std::ranges::all_of(last->ids, [&](search::ImageId id) { return own.contains(id); });
}

// What those files that have moved held when they were last published.
std::set<search::ImageId> images_of_renamed(std::span<const InputFile> files, const PublishedFiles& published) {
  std::set<search::ImageId> images;
  for (const InputFile& file : files) {
    if (const PublishedFiles::State* last = published.last_state_of_moved(file.path);
        last != nullptr && published.has_moved(file.path)) {
      images.insert(last->ids.begin(), last->ids.end());
    }
  }
  return images;
}

// A removal by id takes the image's other names, which a twin may have. One by name takes the name's other images.
std::string advice_to_end_only(PeerClient& peer, const std::string& id, const std::string& name) {
  if (peer.own_record(id).at("listings").size() <= 1) {
    return fmt::format("If it should go, run `mosaic remove {}`", id);
  }
  const char* others = "It has other names too, which other files may need";
  if (peer.listings_named_like(name).size() <= 1) {
    return fmt::format("{}. If this one should go, run `mosaic remove --name={}`", others, shell_word(name));
  }
  return fmt::format("{}, and other images have this one. If it should go, remove that listing on the web page",
                     others);
}

// A file that has changed cannot be told from another that took the path of a picture which has moved out. Images in
// `renamed` are for the files that they have gone to.
void require_nothing_left_by(PeerClient& peer, const InputFile& file, const std::set<std::string>& last_names,
                             const std::set<search::ImageId>& renamed, const PublishedFiles& published) {
  for (const std::string& name : last_names) {
    for (const Json& listing : name.empty() ? Json::array() : peer.listings(name)) {
      const std::string id = listing["id"];
      const bool is_for_another =
          renamed.contains(*search::ImageId::parse(id)) && !published.was_last_named(file.path, name);
      if (!is_for_another && is_earlier_scan(id, file, published)) {
        throw Rejected(
            "bad_request",
            fmt::format("it has changed since it was published, so {} stays as \"{}\". That may be its earlier scan, "
                        "or a picture that has moved out. {}",
                        id, name, advice_to_end_only(peer, id, name)));
      }
    }
  }
}

// The images that were last published from the file's path are its earlier scans. They go with their folder, from the
// `names` and from those that the file had before. One file alone may only be a bad scan.
void remove_earlier_scans(PeerClient& peer, const InputFile& file, const std::set<search::ImageId>& own,
                          const std::set<std::string>& names, const PublishedFiles* of_folder, Json& result,
                          const std::function<void(const std::string& id)>& announce) {
  const auto take = [&](const std::string& id, const std::string& name) {
    announce(id);
    add_to(result, remove_at(peer, with_parameters("/v1/images/" + id, {{"name", name}}), 1));
  };
  for (const std::string& name : names) {
    for (const Json& listing : name.empty() ? Json::array() : peer.listings(name)) {
      const std::string id = listing["id"];
      if (std::ranges::count(own, id, &search::ImageId::text) > 0) {
        continue;
      }
      if (of_folder != nullptr && is_earlier_scan(id, file, *of_folder)) {
        take(id, name);
      } else {
        result["others_of_this_name"] = result.value("others_of_this_name", 0) + 1;
      }
    }
  }
  if (of_folder == nullptr) {
    return;
  }
  std::set<std::string> scans;
  for (const std::string& name : names) {
    for (const Json& listing : name.empty() ? Json::array() : peer.removed_listings(name)) {
      if (const std::string id = listing["id"]; is_earlier_scan(id, file, *of_folder)) {
        scans.insert(id);
      }
    }
  }
  for (const std::string& id : scans) {
    const Json record = peer.own_record(id);
    for (const Json& listing : record.at("listings")) {
      if (const std::string name = listing["name"]; of_folder->has_left(id, name)) {
        take(id, name);
      }
    }
  }
}

Rejected not_listed(const InputFile& file, size_t other_listings) {
  std::string message = "nothing was removed: you have no listing of this image";
  if (!id_in_place_of(file)) {
    message +=
        ". If the file has changed since, remove it by the id that `mosaic list` shows, or by --name, which takes "
        "every image of that name";
  }
  if (other_listings > 0) {
    message += fmt::format(". It has {} that only other publishers can remove", counted(other_listings, "listing"));
  }
  return {"not_found", message};
}

// `if_none` is the failure to report when nothing was listed.
Json remove_named(PeerClient& peer, const std::string& given, const std::string& if_none) {
  std::map<std::string, size_t> listed{{as_utf8(given), 0}};
  for (const Json& listing : given.empty() ? Json::array() : peer.listings_named_like(as_utf8(given))) {
    ++listed[listing["name"]];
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
  if (!found) {
    throw Rejected("not_found", "nothing was removed: " + if_none + "; `mosaic list` shows your names");
  }
  return result;
}

struct PossibleIds {
  std::set<search::ImageId> ids;
  // Why some pages' ids may be missing.
  std::optional<Rejected> unread;
};

// Every id under which the file may be listed. `known` are those of its pages, or none.
PossibleIds possible_ids(const InputFile& file, const std::vector<search::ImageId>& known, ExtractorPool& extractors) {
  if (const auto given = id_in_place_of(file)) {
    return {.ids = {*given}};
  }
  PossibleIds possible;
  for (const FormerId& former : former_ids_of(file, extractors)) {
    possible.ids.insert(former.id);
  }
  try {
    const std::vector<search::ImageId> ids = known.empty() ? ids_of(read_pages(file, extractors)) : known;
    possible.ids.insert(ids.begin(), ids.end());
  } catch (const Rejected& rejected) {
    // A damaged file may have been published before its damage was noticed.
    if (possible.ids.empty() || rejected.code == "busy") {
      throw;
    }
    possible.unread = rejected;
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

// A bin or a snapshot also holds copies of pictures that are published from elsewhere, and files that cannot be read.
bool is_published_from_system_folder(const InputFile& file, BatchWorker& worker) {
  try {
    for (const search::ImageId id : possible_ids(file, {}, worker.extractors).ids) {
      const Json record = worker.peer.own_record(id.text());
      for (const Json& listing : record.at("listings")) {
        if (listing["name"].get<std::string>().find(file.system_folder + '/') != std::string::npos) {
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

}  // namespace

bool remove_images(const PeerOptions& peer, const RemoveOptions& options) {
  std::vector<InputFile> files = find_input_files(options.targets, SystemFolders::enter);
  const size_t first_name = files.size();
  for (const std::string& name : options.names) {
    files.push_back({.path = name});
  }
  if (options.targets.empty() && options.names.empty()) {
    throw std::runtime_error("say what to remove: an id, a file, a folder or a --name");
  }

  // It takes seconds to load once it knows millions.
  const bool is_one_target = first_name == 0 || (first_name == 1 && files.front().path == options.targets.front());
  const auto published = !is_one_target ? std::make_optional<PublishedFiles>() : std::nullopt;
  const auto renamed =
      published ? images_of_renamed(std::span(files).first(first_name), *published) : std::set<search::ImageId>();
  // Two files may hold one image. A second removal would find nothing, and seem to fail.
  std::mutex mutex;
  NamesOfImages begun;
  std::set<std::string> taken_as_earlier;
  Batch batch(peer, describe);
  batch.run(files, options.jobs, [&](BatchWorker& worker, size_t position) {
    const InputFile& file = files[position];
    if (position >= first_name) {
      return remove_named(worker.peer, file.path, "you have no listing of that name");
    }
    if (!file.system_folder.empty() && !is_published_from_system_folder(file, worker)) {
      return Json{{"status", "ignored"}, {"message", "no listing of it is named after " + file.system_folder}};
    }
    if (std::error_code ignored; !id_in_place_of(file) && !std::filesystem::exists(file.path, ignored)) {
      return remove_named(worker.peer, file.path, "that is no id, no file, and no name of a listing of yours");
    }
    const auto known =
        published ? published->find(PublishedFiles::fingerprint(file.path)) : std::vector<search::ImageId>();
    PossibleIds possible = possible_ids(file, known, worker.extractors);
    if (possible.unread) {
      require_no_unread_pages(worker.peer, possible);
    }
    const std::set<search::ImageId>& ids = possible.ids;
    NamesOfImages images = read_names(worker.peer, ids);
    std::unique_lock lock(mutex);
    const bool is_shared = std::erase_if(images, [&](const auto& image) { return !begun.insert(image).second; }) > 0;
    std::set<std::string> names;
    for (const search::ImageId id : ids) {
      names.insert(begun[id].begin(), begun[id].end());
    }
    lock.unlock();
    Json result = remove_all(worker.peer, images);
    const bool is_in_folder = published && std::ranges::count(options.targets, file.path) == 0;
    const auto last_names = is_in_folder ? last_names_of(worker.peer, file, ids, *published) : std::set<std::string>();
    const bool is_in_doubt = !last_names.empty() && has_changed(file, ids, *published);
    if (!is_in_doubt) {
      names.insert(last_names.begin(), last_names.end());
    }
    if (!id_in_place_of(file)) {
      remove_earlier_scans(worker.peer, file, ids, names, is_in_folder ? &*published : nullptr, result,
                           [&](const std::string& id) {
                             const std::lock_guard guard(mutex);
                             taken_as_earlier.insert(id);
                           });
    }
    if (is_in_doubt) {
      require_nothing_left_by(worker.peer, file, last_names, renamed, *published);
    }
    if (result["removed"] != 0) {
      return result;
    }
    lock.lock();
    if (is_shared ||
        std::ranges::any_of(ids, [&](search::ImageId id) { return taken_as_earlier.contains(id.text()); })) {
      return Json{{"status", "duplicate"}};
    }
    if (possible.unread) {
      throw Rejected(possible.unread->code,
                     fmt::format("nothing was removed: {}. Remove it by --name, which takes every image of that name",
                                 possible.unread->what()));
    }
    if (!id_in_place_of(file) &&
        (published ? published->was_refused(file.path) : PublishedFiles().was_refused(file.path))) {
      return result;
    }
    throw not_listed(file, result["other_listings"]);
  });
  return batch.finish();
}

}  // namespace mosaic::app::client
