#include "app/client/sync/orphans.h"

#include <fmt/format.h>

#include "app/client/output.h"
#include "app/client/sync/notes.h"
#include "app/client/sync/outcome.h"
#include "app/client/sync/sender.h"
#include "app/client/sync/undo_file.h"

namespace mosaic::app::client::sync {
namespace {

// Those whose listings a file may yet take over, once its failure is settled.
std::set<ImageId> disputed_images(const Selection& selection, const Plan& plan) {
  std::set<ImageId> images;
  for (size_t position = 0; position < selection.files.size(); ++position) {
    if (selection.files[position].has_failed || plan.doubts.contains(position)) {
      for (const Page& page : selection.files[position].pages) {
        images.insert(page.id);
        images.insert(page.former_ids.begin(), page.former_ids.end());
      }
    }
  }
  return images;
}

void refuse(const std::string& reason) {
  throw CommandError("bad_request", printable("--delete has removed nothing: " + reason));
}

void require_ordinary_loss(const Selection::WholeFolder& folder, size_t orphans, size_t listings, bool is_forced) {
  if (!folder.unreadable_part.empty() && (listings > 0 || !folder.is_of_urls)) {
    refuse(fmt::format("not all of {} can be read", folder.unreadable_part.string()));
  }
  if (2 * orphans > listings && !is_forced) {
    refuse(fmt::format("{} of the {} from {} would go. If that is right, add --force", orphans,
                       counted(listings, "listing"), folder.path.string()));
  }
}

// A picture without features fails at every sync, and can never have been listed.
void require_all_files_known(const Selection& selection, const Holdings& holdings) {
  for (size_t position = 0; position < selection.files.size(); ++position) {
    const File& file = selection.files[position];
    const bool has_listing = std::ranges::any_of(holdings.named(tag_of(file.name)), &Entry::is_live);
    if (file.pages.empty() && !file.is_blank && !selection.inputs[position].optional && !has_listing) {
      refuse(fmt::format("{} cannot be read, and may be a missing picture under a new name. If it is not, add --force",
                         selection.inputs[position].path.string()));
    }
  }
}

// A disk that is not mounted leaves an empty folder, and links to folders are not followed.
void require_subfolders_read(const std::filesystem::path& folder, const std::filesystem::path& file) {
  namespace fs = std::filesystem;
  fs::path part = folder;
  for (const fs::path& name : file.lexically_relative(fs::absolute(folder).lexically_normal()).parent_path()) {
    part /= name;
    if (fs::is_symlink(part) || (fs::is_directory(part) && fs::is_empty(part))) {
      refuse(fmt::format("{} is empty or a link, so its disk may only be away. If its files are gone, add --force",
                         part.string()));
    }
  }
}

// False if someone else has changed it. The note comes first, so that a file that returns is published again.
bool end(PeerClient& peer, Survey& survey, const Entry& orphan) {
  survey.read_record_again(peer, orphan.key.image);
  const Entry now = survey.at(orphan.key);
  if (!now.live || now.live->texts != orphan.live->texts) {
    return !now.live;
  }
  Note note = *orphan.note;
  note.is_gone = true;
  note.is_withdrawn = now.live->is_withdrawn;
  NoteBatch notes;
  notes.add(orphan.key, note);
  notes.save(peer);
  if (save_unless_overtaken(peer, request_to_end(now, survey))) {
    return true;
  }
  // An earlier try may have ended it.
  survey.read_record_again(peer, orphan.key.image);
  return !survey.at(orphan.key).live;
}

}  // namespace

void settle_orphans(const Selection& selection, const Plan& plan, Survey& survey, const PublishOptions& options,
                    Workers& workers, Batch& batch) {
  const Holdings holdings = survey.holdings();
  const std::set<ImageId> disputed = disputed_images(selection, plan);
  const auto& folders = selection.whole_folders();
  std::map<Collection, size_t> kept;
  std::map<Collection, size_t> lost;
  Entries orphans;
  std::vector<UndoRow> texts;
  for (const auto& [key, entry] : holdings.all()) {
    if (!entry.live || !entry.note || !folders.contains(entry.note->collection)) {
      continue;
    }
    if (!selection.lacks_file_or_row_of(entry) || disputed.contains(key.image)) {
      // Another disk in the folder's place brings new pictures, which must not outvote the old.
      kept[entry.note->collection] += survey.was_in_catalogue(key) ? 1 : 0;
      continue;
    }
    ++lost[entry.note->collection];
    orphans.push_back(&entry);
    batch.summary()["gone"].emplace_back(describe_entry(entry))["removed"] = false;
    if (entry.live->texts != Texts()) {
      texts.push_back(selection.undo_row_for(entry));
    }
  }
  if (!options.deletes) {
    for (const Entry* orphan : orphans) {
      fmt::print(stderr, "note: {} stays listed though its file or row is gone; --delete removes it\n",
                 printable(orphan->live->name));
    }
    return;
  }
  for (const auto& [collection, folder] : folders) {
    require_ordinary_loss(folder, lost[collection], lost[collection] + kept[collection],
                          options.deletes_despite_doubts);
  }
  if (!orphans.empty() && !options.deletes_despite_doubts) {
    require_all_files_known(selection, holdings);
    for (const Entry* orphan : orphans) {
      require_subfolders_read(folders.at(orphan->note->collection).path, selection.undo_row_for(*orphan).file);
    }
  }
  if (!texts.empty() && !options.dry_run) {
    save_undo_file(texts);
  }
  std::vector<uint8_t> has_ended(orphans.size());
  workers.for_each(
      orphans.size(),
      [&](BatchWorker& worker, size_t n) {
        has_ended[n] = !options.dry_run && end(worker.peer, survey, *orphans[n]) ? 1 : 0;
      },
      [&](size_t n) {
        Json& listing = batch.summary()["gone"][n];
        listing["removed"] = has_ended[n] != 0;
        if (!workers.options().json) {
          const char* verb = options.dry_run ? "would remove" : has_ended[n] != 0 ? "removed" : "keeps";
          fmt::print("{} {}  {}\n", verb, shown(listing["id"]), describe_listing(listing));
        }
      });
  if (const size_t left = std::ranges::count(has_ended, 0); left > 0 && !options.dry_run) {
    throw CommandError("busy", fmt::format("--delete keeps {} that changed meanwhile or that a recovery has lost; give "
                                           "the command again, or use `mosaic remove`",
                                           counted(left, "listing")));
  }
}

}  // namespace mosaic::app::client::sync
