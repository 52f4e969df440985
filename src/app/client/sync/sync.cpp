#include "app/client/sync/sync.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <ranges>

#include "app/client/output.h"
#include "app/client/remote/download.h"
#include "app/client/remote/fetcher.h"
#include "app/client/sync/advice.h"
#include "app/client/sync/changed_rows.h"
#include "app/client/sync/earlier_urls.h"
#include "app/client/sync/mending.h"
#include "app/client/sync/orphans.h"
#include "app/client/sync/outcome.h"
#include "app/client/sync/places.h"
#include "app/client/sync/scout.h"
#include "app/client/sync/sender.h"
#include "app/client/sync/undo_file.h"
#include "search/records/record.h"

namespace mosaic::app::client::sync {
namespace {

// A plan is made anew when a file fails, or when someone else has changed a listing.
constexpr size_t kMostPlans = 8;
// So many pictures can have a twin moving at a time.
constexpr size_t kTurnsOfTwins = 256;

// At most.
size_t room_of(const Listing& listing) {
  constexpr size_t kBytesBesideTexts = 80;
  return std::transform_reduce(listing.texts.begin(), listing.texts.end(), kBytesBesideTexts + listing.name.size(),
                               std::plus(), std::ranges::size);
}

// Empty if it has no lasting name.
std::string source_of_urls(const PublishOptions& options) {
  std::error_code ignored;
  return std::filesystem::is_regular_file(options.manifest, ignored) ? resolved_file(options.manifest).string()
                                                                     : options.iiif;
}

class Sync {
 public:
  Sync(Selection& selection, const PublishOptions& options, const PeerOptions& peer, Batch& batch)
      : selection_(selection),
        batch_(batch),
        options_(options),
        workers_(peer, options.jobs),
        run_{.replace = options.replace,
             .force = options.force,
             .no_thumbnails = options.no_thumbnails,
             .takes_over = options.takes_over,
             .is_alone = selection.is_one_file(),
             .earlier_scans = options.earlier_scans,
             .only_pages = options.only_pages,
             .is_of_unread_file = [&selection](const Entry& entry) { return selection.may_be_of_unread_file(entry); }},
        survey_(std::bind_front(&Selection::with_own_hashes, &selection)),
        progress_(selection.files.size()) {}

  void run() {
    begin();
    batch_.run_pass_over_rest(workers_, std::bind_front(&Sync::take_file, this));
    note_changed_urls();
    carry_out_plans();
    batch_.run_pass_over_rest(workers_, [&](BatchWorker&, size_t position) { return result_of(position); });
    if (!options_.dry_run && (unchecked_era_ || (options_.force && !selection_.whole_folders().empty()))) {
      mend_notes(selection_, survey_, *scout_, workers_, unchecked_era_);
    }
    cache_.tidy(has_met_all_urls());
    settle_orphans(selection_, plan_, survey_, looks_, options_, workers_, batch_);
  }

 private:
  struct Progress {
    bool is_reported = false;
    // The last that has a write for it.
    const Stage* last_stage = nullptr;
    Outcome outcome;
    std::optional<Rejected> failure;
    // The listings whose records or notes may have changed since they were read.
    std::vector<Key> overtaken;
    std::vector<Move> moves;
  };

  bool has_met_all_urls() const {
    return std::ranges::any_of(selection_.whole_folders(), [](const auto& whole) {
      return whole.second.is_of_urls && whole.second.unreadable_part.empty();
    });
  }

  // Those whose listings matter under any name: as orphans, or as rivals for a rescan.
  std::set<Collection> collections_to_survey() const {
    std::set<Collection> collections;
    for (const auto& [collection, folder] : selection_.whole_folders()) {
      collections.insert(collection);
    }
    if (run_.no_thumbnails || (run_.replace && !run_.is_vouched_for())) {
      std::ranges::transform(selection_.files, std::inserter(collections, collections.end()), &File::collection);
    }
    for (const auto& [other, own] : selection_.other_hashes()) {
      if (collections.contains(own)) {
        collections.insert(other);
      }
    }
    return collections;
  }

  void read_holdings(PeerClient& peer) {
    const std::set<Collection> collections = collections_to_survey();
    // Any listing may be an earlier scan that is to lose its thumbnail.
    if (options_.no_thumbnails) {
      survey_.read_catalogue(peer);
    } else {
      survey_.read_near(workers_, collections, selection_.files.size());
    }
    // By now the peer has asked every range that has notes, and knows its era.
    unchecked_era_ = unchecked_era(peer, selection_);
    if (unchecked_era_) {
      survey_.read_catalogue(peer);
    }
    const auto is_surveyed = [&](const Claim& one) { return !one.has_lapsed && collections.contains(one.collection); };
    std::vector<Key> unlisted;
    for (const auto& [key, entry] : survey_.holdings_in_place().all()) {
      if (!entry.live && entry.note && std::ranges::any_of(entry.note->claims, is_surveyed)) {
        unlisted.push_back(key);
      }
    }
    workers_.for_each(unlisted.size(),
                      [&](BatchWorker& worker, size_t n) { survey_.read_if_unfinished(worker.peer, unlisted[n]); });
  }

  void begin() {
    PeerClient peer(workers_.options());
    try {
      read_holdings(peer);
    } catch (const CommandError& error) {
      if (!options_.dry_run || options_.deletes || error.code != "unauthorized") {
        throw;
      }
      fmt::print(stderr, "note: without the peer's token, the plan leaves out what follows from renames and rescans\n");
      survey_.read_listings(peer, SIZE_MAX);
      lacks_notes_ = true;
      looks_.fetch_nothing();
    }
    if (!options_.manifest.empty() && std::ranges::any_of(selection_.files, &File::is_remote) &&
        peer.is_of_a_network_on_loopback()) {
      selection_.note_network_on_loopback();
    }
    run_.number = survey_.run_number();
    const Holdings& holdings = survey_.holdings_in_place();
    selection_.note_predecessors(holdings);
    if (selection_.whole_folders().contains(selection_.collection_of_urls())) {
      earlier_urls_.emplace(holdings, selection_.collection_of_urls());
    }
    scout_.emplace(selection_, run_, holdings, survey_, looks_, workers_);
    if (!options_.dry_run) {
      note_great_losses(peer, selection_, holdings, survey_);
      doubt_new_urls(peer);
    }
  }

  // New pictures are published as they are read, and would pass for old ones if this sync broke off.
  void doubt_new_urls(PeerClient& peer) {
    if (earlier_urls_ && earlier_urls_->are_exchanged_in(selection_.files)) {
      earlier_doubt_ = read_run_of(peer, Trouble::placeholder, selection_.collection_of_urls());
      survey_.save_run_of(peer, Trouble::placeholder, selection_.collection_of_urls(), run_.number);
    }
  }

  bool explore(BatchWorker& worker, size_t position) {
    try {
      if (InputFile& input = selection_.inputs[position]; is_url(input.path.native())) {
        fetcher_.refresh(input, selection_.link_to(input.path), worker.extractors);
        selection_.files[position].is_compressed = input.original->is_compressed_without_checksum;
      }
      return scout_->explore(worker, position);
    } catch (const Rejected& rejected) {
      selection_.files[position].is_blank = rejected.code == "no_features";
      throw;
    }
  }

  // No other file can change what becomes of a stranger, so that is published at once. The rest wait for the plan.
  Json take_file(BatchWorker& worker, size_t position) {
    File& file = selection_.files[position];
    file.must_be_sent = run_.is_vouched_for();
    file.has_failed = true;
    const bool is_stranger = explore(worker, position);
    require_row_to_mean_file(selection_, position, run_, survey_, worker.peer);
    const auto is_listed = [&](const Page& page) { return survey_.at({tag_of(file.name), page.id}).is_live(); };
    if (file.is_borrowed && std::ranges::none_of(file.pages, is_listed)) {
      throw Rejected(
          "bad_request",
          "its URL or its picture has changed since the undo file was saved; copy its texts into your manifest");
    }
    file.has_failed = false;
    // A dry run saves no look in the network.
    if (!is_stranger || options_.dry_run) {
      scout_->put_aside(position);
    }
    if (!is_stranger) {
      return nullptr;
    }
    Holdings none;
    const Plan plan = make_plan({&file, 1}, none, run_, looks_);
    carry_out(worker, position, plan.stages.at(0), takes_name(plan));
    return report_unless_overtaken(position);
  }

  Json report_unless_overtaken(size_t position) {
    progress_[position].is_reported = progress_[position].overtaken.empty();
    return progress_[position].is_reported ? result_of(position) : nullptr;
  }

  // Before the moves, which would hide it from the next sync.
  void note_changed_urls() {
    const auto is_removed = [&](ImageId image) { return std::ranges::any_of(survey_.of(image), &Entry::is_removed); };
    selection_.may_hide_placeholder =
        earlier_urls_ && earlier_urls_->may_hide_placeholder(selection_.files, is_removed);
    const std::optional<uint64_t> run = selection_.may_hide_placeholder ? run_.number : earlier_doubt_;
    if (run && !options_.dry_run) {
      PeerClient peer(workers_.options());
      survey_.save_run_of(peer, Trouble::placeholder, selection_.collection_of_urls(), *run);
    }
  }

  void carry_out_plans() {
    selection_.note_unread_files();
    for (size_t plans = 0; plans < kMostPlans; ++plans) {
      read_overtaken_listings();
      hand_on_clearings();
      plan_ = make_plan(selection_.files, survey_.holdings_in_place(), run_, looks_);
      if (!save_overwritten_texts()) {
        continue;
      }
      for (const Stage& stage : plan_.stages) {
        for (const Write& write : stage) {
          progress_[write.file].last_stage = &stage;
        }
      }
      if (std::ranges::all_of(plan_.stages, [&](const Stage& stage) { return carry_out(stage); })) {
        return;
      }
    }
    throw CommandError("busy", "something else keeps changing these listings; give the command again");
  }

  void read_overtaken_listings() {
    std::map<ImageId, std::set<NameTag>> names_of;
    for (Progress& progress : progress_) {
      for (const Key key : std::exchange(progress.overtaken, {})) {
        names_of[key.image].insert(key.name);
      }
    }
    std::vector<std::pair<ImageId, std::set<NameTag>>> images(names_of.begin(), names_of.end());
    workers_.for_each(images.size(), [&](BatchWorker& worker, size_t n) {
      auto& [image, names] = images[n];
      survey_.read_record_again(worker.peer, image);
      for (const Entry& entry : survey_.of(image)) {
        names.insert(entry.key.name);
      }
      for (const NameTag name : names) {
        survey_.read_note_again(worker.peer, {name, image});
        survey_.confirm_note(worker.peer, {name, image});
      }
    });
  }

  // Only this run knows which texts it has copied, so no plan could tell them from those that were given since.
  void hand_on_clearings() {
    std::vector<size_t> positions;
    for (size_t position = 0; position < progress_.size(); ++position) {
      if (!progress_[position].moves.empty()) {
        positions.push_back(position);
      }
    }
    workers_.for_each(positions.size(), [&](BatchWorker& worker, size_t n) {
      Sender sender(worker, survey_, *scout_, run_, positions[n], selection_.files[positions[n]]);
      for (const Move& move : progress_[positions[n]].moves) {
        sender.hand_on_clearings(move);
      }
    });
  }

  static std::vector<Key> listings_behind(std::span<const Write> writes, const File& file) {
    std::vector<Key> keys;
    for (const Write& write : writes) {
      keys.insert(keys.end(), {write.key, write.ended_key().value_or(write.key)});
      keys.insert(keys.end(), write.continues.begin(), write.continues.end());
    }
    for (const Page& page : file.pages) {
      keys.push_back({tag_of(file.name), page.id});
    }
    return keys;
  }

  bool has_texts_of_its_own(const Entry& page) const {
    return std::ranges::any_of(survey_.named(page.key.name), [&](const Entry& other) {
      return other.live && other.live->texts != page.live->texts &&
             other.note.value_or(Note()).place == page.note.value_or(Note()).place;
    });
  }

  // If it cannot, the files that would overwrite them fail, and it returns false.
  bool save_overwritten_texts() {
    std::vector<UndoRow> rows;
    std::set<size_t> positions;
    for (const Stage& stage : plan_.stages) {
      for (const Write& write : stage) {
        const File& file = selection_.files[write.file];
        const std::string name = file.name.substr(as_utf8(options_.name_prefix).size());
        const bool is_named_by_row = file.naming != Naming::path && file.naming != Naming::option;
        for (const Entry& entry : overwritten_by(write, file, survey_)) {
          rows.push_back({.file = from_anywhere(selection_.inputs[write.file].path),
                          .name = is_named_by_row ? name : "",
                          .image = entry.key.image,
                          .texts = entry.live->texts,
                          .is_for_one_page = file.pages.size() > 1 && has_texts_of_its_own(entry)});
          positions.insert(write.file);
        }
      }
    }
    try {
      if (!rows.empty() && !options_.dry_run) {
        save_undo_file(rows);
      }
      return true;
    } catch (const std::runtime_error& error) {
      const Rejected unsaved("bad_request", fmt::format("the texts that it would overwrite cannot be saved ({}). Set "
                                                        "XDG_STATE_HOME to a folder that you can write to",
                                                        as_utf8(error.what())));
      for (const size_t position : positions) {
        fail(position, unsaved);
      }
      return false;
    }
  }

  void fail(size_t position, const Rejected& rejected) {
    if (progress_[position].is_reported) {
      throw CommandError(rejected.code, rejected.what());
    }
    progress_[position].failure = rejected;
    selection_.files[position].has_failed = true;
  }

  // Of replacements that race for one name, the peer leaves exactly one. Only a name that the user chose for one image
  // allows that.
  bool takes_name(const Plan& plan) const {
    const File& file = selection_.files.front();
    const auto has_only_notes = [](const Stage& stage) {
      return std::ranges::count(stage, Write::Kind::note, &Write::kind) == std::ssize(stage);
    };
    return run_.is_alone && run_.replace && file.has_chosen_name() && file.naming != Naming::name_column &&
           file.pages.size() == 1 && plan.doubts.empty() &&
           std::ranges::all_of(plan.stages | std::views::drop(1), has_only_notes);
  }

  // If not, its result depends on what becomes of the others.
  bool has_name_to_itself(const File& file) const {
    return std::ranges::all_of(survey_.named(tag_of(file.name)), [&](const Entry& entry) {
      return !entry.live || std::ranges::count(file.pages, entry.key.image, &Page::id) > 0;
    });
  }

  // Returns whether all went as planned. If not, the later stages are void.
  bool carry_out(const Stage& stage) {
    std::map<size_t, std::vector<Write>> by_file;
    for (const Write& write : stage) {
      by_file[write.file].push_back(write);
    }
    std::vector<size_t> positions;
    for (const auto& [position, writes] : by_file) {
      positions.push_back(position);
    }
    std::atomic<bool> is_as_planned = true;
    batch_.run_pass(workers_, positions, [&](BatchWorker& worker, size_t position) {
      if (!carry_out(worker, position, by_file.at(position), takes_name(plan_))) {
        is_as_planned = false;
      }
      const bool is_done = progress_[position].last_stage == &stage && !plan_.doubts.contains(position) &&
                           !plan_.leftovers.contains(position) &&
                           (&stage == &plan_.stages.back() || has_name_to_itself(selection_.files[position]));
      return is_done ? report_unless_overtaken(position) : nullptr;
    });
    return is_as_planned;
  }

  // Files that move one picture take turns, unless it has room for all its listings twice.
  std::unique_lock<std::mutex> turn_among_twins(std::span<const Write> writes) {
    const auto move = std::ranges::find(writes, Write::Cause::moved, &Write::cause);
    const auto put = std::ranges::find(writes, Write::Kind::put, &Write::kind);
    if (move == writes.end() || put == writes.end()) {
      return {};
    }
    size_t bytes = 0;
    for (const Entry& entry : survey_.of(move->key.image)) {
      bytes += entry.live ? room_of(*entry.live) + room_of(put->listing) : 0;
    }
    if (bytes <= search::kMaxListingBytesPerPublisher) {
      return {};
    }
    return std::unique_lock(turns_[move->key.image.tail % turns_.size()]);
  }

  bool carry_out(BatchWorker& worker, size_t position, std::vector<Write> writes, bool takes_name) {
    File& file = selection_.files[position];
    Progress& progress = progress_[position];
    Sender sender(worker, survey_, *scout_, run_, position, file);
    const auto is_note = [](const Write& write) { return write.kind == Write::Kind::note; };
    const std::unique_lock turn = turn_among_twins(writes);
    // Each twin marks all the old names as moving.
    std::erase_if(writes,
                  [&](const Write& write) { return is_note(write) && survey_.at(write.key).note == write.note; });
    std::ranges::stable_partition(writes, is_note);
    try {
      const bool are_notes_saved = options_.dry_run || sender.send_notes(writes);
      for (const Write& write : writes) {
        if (!are_notes_saved || (!options_.dry_run && !is_note(write) && !sender.send(write, takes_name))) {
          progress.overtaken = listings_behind(writes, file);
          return false;
        }
        std::ranges::copy(sender.moves_by(write), std::back_inserter(progress.moves));
        progress.outcome.add(write, file, survey_);
        survey_.note_saved(write);
      }
    } catch (const Rejected& rejected) {
      fail(position, rejected);
    }
    file.must_be_sent = false;
    scout_->drop_features(position);
    return !file.has_failed;
  }

  Json result_of(size_t position) const {
    if (progress_[position].failure) {
      throw Rejected(*progress_[position].failure);
    }
    if (lacks_notes_ && plan_.doubts.contains(position)) {
      throw Rejected("unauthorized", "its plan depends on your private notes; set MOSAIC_TOKEN to the peer's token");
    }
    Json result = progress_[position].outcome.describe(selection_.files[position], survey_, options_);
    if (const vision::Paging& paging = scout_->paging_of(position); paging.is_animation) {
      result.update({{"frame", paging.page}, {"frames", paging.pages}});
    }
    const auto keeps = [&](Key key, const std::string& reason) {
      result["keeps"].emplace_back(describe_entry(survey_.at(key)))["reason"] = reason;
    };
    if (const auto leftovers = plan_.leftovers.find(position); leftovers != plan_.leftovers.end() && !lacks_notes_) {
      for (const Key key : leftovers->second) {
        keeps(key, fmt::format("no file here has that name. If a rename has left it behind, run `{}`",
                               command_to_remove(key.image, survey_.at(key).live->name, workers_.options())));
      }
    }
    if (const auto doubts = plan_.doubts.find(position); doubts != plan_.doubts.end()) {
      for (const Doubt& doubt : doubts->second) {
        if (doubt.other && survey_.at(*doubt.other).live) {
          keeps(*doubt.other, reason_for(doubt));
        }
      }
      result.erase("skipped_page_ids");
      result.update({{"status", "failed"}, {"error", "bad_request"}});
      result.update(explain(doubts->second, selection_, position, options_, workers_.options()));
    }
    return result;
  }

  Selection& selection_;
  Batch& batch_;
  const PublishOptions& options_;
  Workers workers_;
  FetchCache cache_{source_of_urls(options_)};
  Fetcher fetcher_{cache_, !options_.force};
  Run run_;
  Survey survey_;
  // They need the token, and a dry run does not.
  bool lacks_notes_ = false;
  std::optional<uint64_t> unchecked_era_;
  Looks looks_{workers_};
  std::optional<Scout> scout_;
  std::optional<EarlierUrls> earlier_urls_;
  // The run that `doubt_new_urls` has overwritten.
  std::optional<uint64_t> earlier_doubt_;
  Plan plan_;
  std::vector<Progress> progress_;
  std::array<std::mutex, kTurnsOfTwins> turns_;
};

}  // namespace

void run_sync(Selection& selection, const PublishOptions& options, const PeerOptions& peer, Batch& batch) {
  batch.run(selection.inputs, [&] {
    if (!selection.inputs.empty() || options.deletes) {
      Sync(selection, options, peer, batch).run();
    }
  });
}

}  // namespace mosaic::app::client::sync
