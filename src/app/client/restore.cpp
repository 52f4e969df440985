#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <mutex>

#include "app/client/backup_blocks.h"
#include "app/client/backup_commands.h"
#include "app/client/backup_sources.h"
#include "app/client/output.h"
#include "app/client/progress.h"
#include "app/client/side_by_side.h"
#include "runtime/real/mapping_faults.h"
#include "search/archive/archive_file.h"
#include "search/archive/blocked_items.h"
#include "search/archive/latest_listings.h"
#include "search/records/layout.h"

namespace mosaic::app::client {
namespace {

dht::Key image_key_of(const search::CopiedItem& item) {
  const dht::Entry first = *item.entries.begin();
  const std::optional<search::ImageId> listed = search::layout::catalogue_image(first.name);
  return listed ? listed->key : first.key;
}

ClientRequest request(const search::CopiedItem& item, const std::vector<Parameter>& parameters) {
  return {.method = "POST",
          .target = with_parameters("/v1/restore", parameters),
          .content_type = "application/octet-stream",
          .body = search::archive_of({&item, 1})};
}

// In these two, what a write changes is counted by a dry run before it, since a repeated write finds its work done.
search::Absorbed merge(PeerClient& client, const search::CopiedItem& item) {
  const Json lacking = client.call(request(item, {{"dry_run", true}}), "taken");
  const Json merged = client.save(request(item, {}));
  return {.taken = lacking.at("taken"), .undecided = merged.at("undecided"), .refused = merged.at("refused")};
}

search::Absorbed bring_back(PeerClient& client, const search::CopiedItem& item) {
  const Json removed = client.call(request(item, {{"bring_back", true}, {"dry_run", true}}), "brought_back");
  const size_t count = removed.at("brought_back");
  return {.refused = (count > 0 ? client.save(request(item, {{"bring_back", true}})) : removed).at("refused"),
          .brought_back = count,
          .replaced = removed.value("replaced", size_t{0})};
}

class Restore {
 public:
  Restore(const PeerOptions& peer, const RestoreOptions& options) : peer_(peer), options_(options) {}

  void send_all(const std::vector<std::filesystem::path>& sources) {
    PeerClient first_client(peer_);
    undecided_blocks_ = undecided_blocks(first_client, sources);
    search::LatestListings latest;
    for (size_t source = 0; source < sources.size(); ++source) {
      const auto flaw = for_each_item(sources[source], [&](PeerClient& client, const search::CopiedItem& item) {
        send(client, item, merge);
        if (options_.bring_back) {
          const std::lock_guard lock(mutex_);
          latest.add(item, source);
        }
      });
      if (flaw) {
        problems_.push_back(
            fmt::format("{} {}. Only what is whole was restored", as_utf8(sources[source].string()), *flaw));
      }
    }
    if (!options_.bring_back) {
      return;
    }
    // Each listing is merged once more, and refused once more.
    total_.refused = 0;
    for (size_t source = 0; source < sources.size(); ++source) {
      for_each_item(sources[source], [&](PeerClient& client, const search::CopiedItem& item) {
        for (const search::CopiedItem& listing : latest.to_bring_back(item, source)) {
          send(client, listing, bring_back);
        }
      });
    }
  }

  bool report() {
    if (malformed_ > 0) {
      problems_.push_back(
          fmt::format("the peer refused {} as malformed or wrongly signed", counted(malformed_, "item")));
    }
    if (total_.refused > 0) {
      problems_.push_back(fmt::format("{} could not be restored, since another image's id has the same first 16 digits",
                                      counted(total_.refused, "listing")));
    }
    if (const std::string options = as_options(met_blocks_); !options.empty()) {
      problems_.push_back(
          fmt::format("listings that the backup's network had blocked were left out. To have them too, restore again "
                      "after a steward has run `mosaic block --reason TEXT{}`. If they may be shown, `mosaic unblock` "
                      "the same in between",
                      options));
    }
    std::string text = fmt::format("Restored{}. The network lacked {} of the listings and removals.\n",
                                   problems_.empty() ? "" : " in part", total_.taken);
    if (options_.bring_back) {
      text += fmt::format("Brought back {}.\n", counted(total_.brought_back, "removed listing"));
    }
    if (total_.replaced > 0) {
      text += fmt::format("Passed over {} whose name or image another has taken over.\n",
                          counted(total_.replaced, "ended listing"));
    }
    if (total_.undecided > 0) {
      text += fmt::format(
          "In {} the network differs, and an older Mosaic stored both sides without a time. The network's side "
          "stays.\n",
          counted(total_.undecided, "case"));
    }
    if (std::ranges::any_of(options_.paths, [](const auto& path) { return std::filesystem::is_directory(path); })) {
      text += "A data folder has only its peer's share of a network. Restore those of all peers.\n";
    }
    print_answer(peer_,
                 {{"restored", total_.taken},
                  {"brought_back", total_.brought_back},
                  {"replaced", total_.replaced},
                  {"undecided", total_.undecided},
                  {"problems", problems_}},
                 text);
    for (const std::string& problem : problems_) {
      fmt::print(stderr, "mosaic: {}\n", printable(problem));
    }
    return problems_.empty();
  }

 private:
  // Returns the source's flaw.
  std::optional<std::string> for_each_item(const std::filesystem::path& path,
                                           const std::function<void(PeerClient&, const search::CopiedItem&)>& visit) {
    const std::unique_ptr<BackupSource> source = BackupSource::open(path);
    const std::string name = as_utf8(path.string());
    PeerClient::Progress progress = SteadyClock::now();
    const auto take_item = [&] {
      const std::lock_guard lock(mutex_);
      show_progress(fmt::format("{}: {:.0f}%", printable(name), 100 * source->progress()));
      return source->next();
    };
    side_by_side(options_.jobs, [&](size_t /*index*/, const std::atomic<bool>& stop) {
      PeerClient client(peer_, &progress);
      for (std::optional<search::CopiedItem> item; !stop && (item = take_item());) {
        if (!search::names_blocks(*item) && keep_unblocked(*item)) {
          visit(client, *item);
        }
        progress = SteadyClock::now();
      }
    });
    show_progress("");
    return source->flaw();
  }

  // False if nothing is left.
  bool keep_unblocked(search::CopiedItem& item) {
    search::Blocks met = search::take_out_blocked(item, undecided_blocks_);
    const std::lock_guard lock(mutex_);
    met_blocks_.images.merge(met.images);
    met_blocks_.publishers.merge(met.publishers);
    return !item.entries.empty();
  }

  void send(PeerClient& client, const search::CopiedItem& item,
            search::Absorbed (*write)(PeerClient&, const search::CopiedItem&)) {
    const std::lock_guard turn(turns_of_images_[static_cast<uint64_t>(image_key_of(item)) % turns_of_images_.size()]);
    try {
      const search::Absorbed absorbed = write(client, item);
      const std::lock_guard lock(mutex_);
      total_ += absorbed;
    } catch (const Rejected& rejected) {
      if (rejected.code != "bad_request") {
        throw;
      }
      ++malformed_;
    }
  }

  const PeerOptions& peer_;
  const RestoreOptions& options_;
  // A removal is in the items of its record and of its catalogue. Side by side, both would count it.
  std::array<std::mutex, 4096> turns_of_images_;
  std::mutex mutex_;
  search::Absorbed total_;
  search::Blocks undecided_blocks_;
  search::Blocks met_blocks_;
  std::atomic<size_t> malformed_ = 0;
  std::vector<std::string> problems_;
};

}  // namespace

bool restore_backups(const PeerOptions& peer, const RestoreOptions& options) {
  real::handle_mapping_faults(
      "The restore is unfinished. Give the command again, with another copy if you have one.\n");
  std::vector<std::filesystem::path> sources;
  for (const std::filesystem::path& path : options.paths) {
    // A mistyped path should stop it now, and not after hours.
    BackupSource::open(path);
    sources.push_back(path);
    std::ranges::copy(set_aside_in(path), std::back_inserter(sources));
  }
  Restore restore(peer, options);
  restore.send_all(sources);
  return restore.report();
}

}  // namespace mosaic::app::client
