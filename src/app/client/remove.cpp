#include <fmt/core.h>

#include <mutex>
#include <set>

#include "app/client/image_commands.h"
#include "app/client/output.h"
#include "app/client/published_files.h"

namespace mosaic::app::client {
namespace {

std::string describe(const Json& result) {
  if (result["status"] == "duplicate") {
    return shown(result["file"]) + ": the same image as another that was given\n";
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
  return line + "\n";
}

Json remove_at(PeerClient& peer, const std::string& target) {
  Json result{{"status", "removed"}};
  result.update(peer.call({.method = "DELETE", .target = target}));
  if (peer.was_repeated()) {
    // An earlier try may have removed more.
    result["at_least"] = true;
  }
  return result;
}

Json remove_all(PeerClient& peer, const std::set<search::ImageId>& ids) {
  Json result{{"status", "removed"}, {"removed", 0}, {"other_listings", 0}};
  for (const search::ImageId id : ids) {
    Json part = remove_at(peer, "/v1/images/" + id.text());
    for (const char* count : {"removed", "other_listings"}) {
      part[count] = part[count].get<size_t>() + result[count].get<size_t>();
    }
    result.update(part);
  }
  return result;
}

Rejected not_listed(const InputFile& file, size_t other_listings) {
  std::string message = "nothing was removed: you have no listing of this image";
  if (!id_in_place_of(file)) {
    message += ". If the file has changed since, remove it by --name";
  }
  if (other_listings > 0) {
    message += fmt::format(". It has {} that only other publishers can remove", counted(other_listings, "listing"));
  }
  return {"not_found", message};
}

// `if_none` is the failure to report when nothing was listed.
Json remove_named(PeerClient& peer, const std::string& name, const std::string& if_none) {
  try {
    return remove_at(peer, with_parameters("/v1/listings", {{"name", as_utf8(name)}}));
  } catch (const Rejected& rejected) {
    if (rejected.code != "not_found") {
      throw;
    }
    if (!peer.was_repeated()) {
      throw Rejected("not_found", "nothing was removed: " + if_none + "; `mosaic list` shows your names");
    }
    // An earlier try, whose answer was lost or busy, may have removed it.
    return {{"status", "removed"}, {"removed", 0}, {"other_listings", 0}};
  }
}

// Every id under which the file may be listed. `known` are those of its pages, or none.
std::set<search::ImageId> possible_ids(const InputFile& file, std::vector<search::ImageId> known,
                                       ExtractorPool& extractors) {
  if (const auto given = id_in_place_of(file)) {
    return {*given};
  }
  const std::optional<search::ImageId> former = former_id_of(file, extractors);
  try {
    known = known.empty() ? ids_of(read_pages(file, extractors)) : known;
  } catch (const Rejected& rejected) {
    // A damaged file may have been published before its damage was noticed.
    if (!former || rejected.code == "busy") {
      throw;
    }
  }
  if (former) {
    known.push_back(*former);
  }
  return {known.begin(), known.end()};
}

}  // namespace

bool remove_images(const PeerOptions& peer, const RemoveOptions& options) {
  std::vector<InputFile> files = find_input_files(options.targets);
  const size_t first_name = files.size();
  for (const std::string& name : options.names) {
    files.push_back({.path = name});
  }
  if (options.targets.empty() && options.names.empty()) {
    throw std::runtime_error("say what to remove: an id, a file, a folder or a --name");
  }

  // It saves one of two readings of each picture, but takes seconds to load once it knows millions.
  const auto published = first_name > 1 ? std::make_optional<PublishedFiles>() : std::nullopt;
  // Two files may hold one image. A second removal would find nothing, and seem to fail.
  std::mutex mutex;
  std::set<search::ImageId> begun;
  Batch batch(peer, describe);
  batch.run(files, options.jobs, [&](BatchWorker& worker, size_t position) {
    const InputFile& file = files[position];
    if (position >= first_name) {
      return remove_named(worker.peer, file.path, "you have no listing of that name");
    }
    if (std::error_code ignored; !id_in_place_of(file) && !std::filesystem::exists(file.path, ignored)) {
      return remove_named(worker.peer, file.path, "that is no id, no file, and no name of a listing of yours");
    }
    const auto known =
        published ? published->find(PublishedFiles::fingerprint(file.path)) : std::vector<search::ImageId>();
    std::set<search::ImageId> ids = possible_ids(file, known, worker.extractors);
    std::unique_lock lock(mutex);
    const bool is_shared = std::erase_if(ids, [&](search::ImageId id) { return begun.contains(id); }) > 0;
    begun.insert(ids.begin(), ids.end());
    lock.unlock();
    Json result = remove_all(worker.peer, ids);
    if (result["removed"] != 0 || result.contains("at_least")) {
      return result;
    }
    if (is_shared) {
      return Json{{"status", "duplicate"}};
    }
    throw not_listed(file, result["other_listings"]);
  });
  return batch.finish();
}

}  // namespace mosaic::app::client
