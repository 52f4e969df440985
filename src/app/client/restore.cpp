#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "app/client/backup_commands.h"
#include "app/client/backup_sources.h"
#include "app/client/output.h"
#include "app/client/progress.h"
#include "app/client/side_by_side.h"
#include "search/archive/archive_file.h"
#include "search/records/layout.h"

namespace mosaic::app::client {
namespace {

dht::Key image_key_of(const search::CopiedItem& item) {
  const dht::Entry first = *item.entries.begin();
  const std::optional<search::ImageId> listed = search::layout::catalogue_image(first.name);
  return listed ? listed->key : first.key;
}

class Restore {
 public:
  Restore(const PeerOptions& peer, const RestoreOptions& options) : peer_(peer), options_(options) {}

  void send_all(const std::filesystem::path& path) {
    const std::unique_ptr<BackupSource> source = BackupSource::open(path);
    const std::string name = as_utf8(path.string());
    PeerClient::Progress progress = SteadyClock::now();
    std::mutex mutex;
    const auto take_item = [&] {
      const std::lock_guard lock(mutex);
      show_progress(fmt::format("{}: {:.0f}%", printable(name), 100 * source->progress()));
      return source->next();
    };
    side_by_side(options_.jobs, [&](size_t /*index*/, const std::atomic<bool>& stop) {
      PeerClient client(peer_, &progress);
      for (std::optional<search::CopiedItem> item; !stop && (item = take_item());) {
        const search::Absorbed absorbed = send(client, *item);
        progress = SteadyClock::now();
        const std::lock_guard lock(mutex);
        total_ += absorbed;
      }
    });
    show_progress("");
    if (const std::optional<std::string> flaw = source->flaw()) {
      problems_.push_back(fmt::format("{} {}. Only what is whole was restored", name, *flaw));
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
    std::string text = fmt::format("Restored{}. The network lacked {} of the listings and removals.\n",
                                   problems_.empty() ? "" : " in part", total_.taken);
    if (options_.bring_back) {
      text += fmt::format("Brought back {}.\n", counted(total_.brought_back, "removed listing"));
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
                  {"undecided", total_.undecided},
                  {"problems", problems_}},
                 text);
    for (const std::string& problem : problems_) {
      fmt::print(stderr, "mosaic: {}\n", printable(problem));
    }
    return problems_.empty();
  }

 private:
  // What a write changes is counted by a dry run before it, since a repeated write finds its work done.
  search::Absorbed send(PeerClient& client, const search::CopiedItem& item) {
    const std::lock_guard lock(turns_of_images_[static_cast<uint64_t>(image_key_of(item)) % turns_of_images_.size()]);
    const auto request = [archive = search::archive_of({&item, 1})](const std::vector<Parameter>& parameters) {
      return ClientRequest{.method = "POST",
                           .target = with_parameters("/v1/restore", parameters),
                           .content_type = "application/octet-stream",
                           .body = archive};
    };
    try {
      search::Absorbed absorbed{.taken = client.call(request({{"dry_run", true}}), "taken").at("taken")};
      const Json merged = client.save(request({}));
      absorbed += {.undecided = merged.at("undecided"), .refused = merged.at("refused")};
      if (options_.bring_back) {
        const Json removed = client.call(request({{"bring_back", true}, {"dry_run", true}}), "brought_back");
        absorbed.brought_back = removed.at("brought_back");
        absorbed.refused =
            (absorbed.brought_back > 0 ? client.save(request({{"bring_back", true}})) : removed).at("refused");
      }
      return absorbed;
    } catch (const Rejected& rejected) {
      if (rejected.code != "bad_request") {
        throw;
      }
      ++malformed_;
      return {};
    }
  }

  const PeerOptions& peer_;
  const RestoreOptions& options_;
  // A removal is in the items of its record and of its catalogue. Side by side, both would count it.
  std::array<std::mutex, 4096> turns_of_images_;
  search::Absorbed total_;
  std::atomic<size_t> malformed_ = 0;
  std::vector<std::string> problems_;
};

}  // namespace

bool restore_backups(const PeerOptions& peer, const RestoreOptions& options) {
  // A mistyped path should stop it now, and not after hours.
  for (const std::filesystem::path& path : options.paths) {
    BackupSource::open(path);
  }
  Restore restore(peer, options);
  for (const std::filesystem::path& path : options.paths) {
    restore.send_all(path);
    for (const std::filesystem::path& file : set_aside_in(path)) {
      restore.send_all(file);
    }
  }
  return restore.report();
}

}  // namespace mosaic::app::client
