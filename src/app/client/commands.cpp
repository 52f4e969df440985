#include "app/client/commands.h"

#include <memory>

#include "app/client/backup_commands.h"
#include "app/client/copies/copies.h"
#include "app/client/image_commands.h"
#include "app/client/member_commands.h"
#include "app/client/network_commands.h"
#include "app/client/output.h"
#include "app/client/profiles.h"

namespace mosaic::app::client {
namespace {

constexpr unsigned kMostJobs = 256;

struct Arguments {
  PeerOptions peer;
  PublishOptions publish;
  SearchOptions search;
  copies::Options copies;
  RemoveOptions remove;
  ProfileOptions profile;
  WordsOptions words;
  BackupOptions backup;
  RestoreOptions restore;
  std::filesystem::path id_or_path;
  std::filesystem::path thumbnail_file;
  std::string name;
  std::string publisher;
  bool csv = false;
  bool with_ranges = false;
  bool open_now = false;
};

void exit_unless(bool succeeded) {
  if (!succeeded) {
    throw CLI::RuntimeError(1);
  }
}

// Whoever confirms a large deletion does not mean to bring back all that was removed.
PublishOptions with_force_for_one_purpose(PublishOptions options) {
  options.deletes_despite_doubts = options.deletes && std::exchange(options.force, false);
  return options;
}

CLI::Option* add_ids(CLI::App& command, const std::string& name, std::set<search::ImageId>& ids,
                     const std::string& help) {
  const auto take = [name, &ids](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const std::optional<search::ImageId> id = search::ImageId::parse(text);
      if (!id) {
        throw CLI::ValidationError(name, "an id has 32 hexadecimal digits");
      }
      ids.insert(*id);
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, take, help)
      ->type_name("ID")
      ->allow_extra_args(false);
}

// CLI11 would take an empty text for none.
CLI::Option* add_text(CLI::App& command, const char* name, std::optional<std::string>& text, const char* help) {
  return command.add_option_function<std::string>(name, [&text](const std::string& given) { text = given; }, help);
}

class Commands {
 public:
  explicit Commands(CLI::App& program) : program_(program) {}

  void add_publish() {
    PublishOptions& options = arguments_->publish;
    CLI::App& command =
        add("publish", "Publish pictures or descriptors, from files and folders", [](const Arguments& given) {
          exit_unless(publish_files(given.peer, with_force_for_one_purpose(given.publish)));
        });
    command.add_option("PATH", options.paths,
                       "A picture, a .npy, .bvecs or .fvecs file, a folder of them, or a picture's URL");
    command.add_option("--name", options.label.name, "For one file (default: its name, or its path below the folder)");
    command.add_option("--name-prefix", options.name_prefix, "Put before every name, as in prints/");
    command.add_option("--folder", options.folder, "Publish the given files as a sync of this folder would")
        ->check(CLI::ExistingDirectory);
    add_text(command, "--title", options.label.title, "For every file without one in the manifest; \"\" clears it");
    add_text(command, "--url", options.label.url, "Likewise: where the picture can be seen");
    add_text(command, "--rights", options.label.rights, "Likewise: its licence");
    auto* manifest =
        command
            .add_option("--manifest", options.manifest, "CSV of the files to publish, with their title, url and rights")
            ->check(CLI::ExistingFile);
    command.add_option("--iiif", options.iiif, "Publish the pictures of this IIIF manifest or collection")
        ->type_name("URL")
        ->excludes(manifest);
    add_allowed_hosts(command, options.allowed_hosts);
    command.add_option("--encoding", options.manifest_encoding, "Of the manifest")
        ->capture_default_str()
        ->needs(manifest);
    command
        .add_flag("--only-encoding", options.is_only_encoding,
                  "No line of the manifest is in UTF-8, though it may look so")
        ->needs(manifest);
    command
        .add_flag("--as-written", options.is_as_written,
                  "The manifest lacks no quote, and no line break has cut a row, though it may look so")
        ->needs(manifest);
    command.add_flag("--replace", options.replace, "Remove your earlier images of the same name, as after a rescan");
    add_ids(command, "--earlier-scan", options.earlier_scans,
            "This image is the file's earlier scan, though no sync has seen it");
    add_ids(command, "--only-page", options.only_pages,
            "Publish only this page of the file, and leave the others as they are")
        ->excludes("--replace");
    command.add_flag(
        "--force", options.force,
        "Publish unchanged files too, those that you removed and, without --replace, withdrawn thumbnails");
    command
        .add_flag("--delete", options.deletes,
                  "Remove the folder's listings whose file or row is gone. --force then only overrides its doubts")
        ->excludes("--only-page");
    command.add_flag("--take-over", options.takes_over,
                     "Say that no other folder or manifest has these listings any more, as after a move");
    command.add_flag("--dry-run", options.dry_run, "Only show what would be published and removed");
    command.add_flag("--no-thumbnails", options.no_thumbnails,
                     "Send no small copy of the picture, and withdraw earlier ones");
    add_jobs(command, options.jobs);
  }

  void add_search() {
    SearchOptions& options = arguments_->search;
    CLI::App& command = add("search", "Find copies of a picture, or of each in a folder",
                            [](const Arguments& given) { exit_unless(search_files(given.peer, given.search)); });
    command
        .add_option("PATH", options.paths, "A file, a folder, a URL, a published image's id, or - for standard input")
        ->required();
    command.add_option("-k,--results", options.k, "The most results (default: 10)")->type_name("N");
    command.add_option("--min-score", options.min_score, "From 0 to 1")->type_name("SCORE");
    command.add_option("--region", options.region, "Only this part, in fractions of the picture")->type_name("X,Y,W,H");
    command.add_option("--page", options.page, "This page or frame of the file, counted from 1")->type_name("N");
    command.add_option("--deadline-ms", options.deadline_ms, "Answer by then, in part if need be")->type_name("MS");
    command.add_flag("--related", options.related, "Also other views of the subject, and pictures that share a motif");
    command.add_flag("--exhaustive", options.exhaustive, "Look up every word");
    auto* others = command.add_flag("--others-only", options.others_only, "Leave out your own listings");
    command.add_flag("--mine", options.mine, "Only your own listings")->excludes(others);
    command.add_option("--publisher", options.publishers, "Only this publisher's listings; it may be repeated")
        ->type_name("KEY")
        ->allow_extra_args(false);
    command.add_option("--text", options.text, "Only listings with all these words in their title or name")
        ->type_name("WORDS");
    command.add_option("--rights", options.rights, "Only listings with this in their rights")->type_name("TEXT");
    add_text(command, "--since", options.since, "Only listings from this day or time on, as 2024-05-17")
        ->type_name("DATE");
    command.add_flag("--profiles", options.profiles, "Wait for the publishers' profiles, and add them")
        ->needs("--json");
    add_allowed_hosts(command, options.allowed_hosts);
    add_jobs(command, options.jobs);
  }

  void add_copies() {
    copies::Options& options = arguments_->copies;
    CLI::App& command = add("copies", "Report the copies of all that you have published",
                            [](const Arguments& given) { copies::report_copies(given.peer, given.copies); });
    auto* mine = command.add_flag("--mine", options.only_mine, "Only the duplicates among your own listings");
    command.add_flag("--others", options.only_others, "Only what other publishers list")->excludes(mine);
    command.add_flag("--new", options.only_new, "Only what has appeared since the last run");
    command.add_flag("--csv", options.csv, "Print a table for a spreadsheet")->excludes("--json");
    add_jobs(command, options.jobs);
  }

  void add_remove() {
    RemoveOptions& options = arguments_->remove;
    CLI::App& command = add("remove", "Remove your listings of images",
                            [](const Arguments& given) { exit_unless(remove_images(given.peer, given.remove)); });
    command.add_option("ID_OR_PATH", options.targets, "An id, a file, a folder, or the name of a file that is gone");
    command.add_option("--name", options.names, "A listing's name, as `mosaic list` shows it");
    command.add_option("--under", options.under, "Take only this name from the images")->type_name("NAME");
    command.add_flag("--keep-out", options.keep_out, "Succeed even if it is not listed; later syncs skip it");
    add_jobs(command, options.jobs);
  }

  void add_image_queries() {
    Arguments& arguments = *arguments_;
    CLI::App& get = add("get", "Show an image's listings",
                        [](const Arguments& given) { show_image(given.peer, given.id_or_path, given.thumbnail_file); });
    get.add_option("ID_OR_PATH", arguments.id_or_path, "The image")->required();
    get.add_option("--thumbnail", arguments.thumbnail_file, "Save its thumbnail, a JPEG")->type_name("FILE");

    add("audit", "Count the copies that peers really hold of an image",
        [](const Arguments& given) { show_audit(given.peer, given.id_or_path); })
        .add_option("ID_OR_PATH", arguments.id_or_path, "The image")
        ->required();

    CLI::App& list = add("list", "Show what you have published", [](const Arguments& given) {
      show_listings(given.peer, given.name, given.publisher, given.csv);
    });
    list.add_option("--name", arguments.name, "Only the listings of this name");
    list.add_option("--publisher", arguments.publisher, "Another publisher's, by its 64 hexadecimal digits");
    list.add_flag("--csv", arguments.csv, "Print a manifest, which `publish --manifest` takes")->excludes("--json");
  }

  void add_profile() {
    ProfileOptions& options = arguments_->profile;
    CLI::App& command = add("profile", "Say who you are, or show what a publisher says of itself",
                            [](const Arguments& given) { show_or_change_profile(given.peer, given.profile); });
    auto* other = command.add_option("KEY", options.publisher, "Another publisher's 64 hexadecimal digits");
    add_text(command, "--name", options.name, "Your name. Each text stays unless it is given, and \"\" clears it")
        ->excludes(other);
    add_text(command, "--url", options.url, "Your website")->excludes(other);
    add_text(command, "--contact", options.contact, "How to reach you. Anyone who finds your pictures can read it")
        ->excludes(other);
  }

  void add_backups() {
    CLI::App& backup = add("backup", "Save all that is published to a file, while the network runs",
                           [](const Arguments& given) { back_up(given.peer, given.backup); });
    backup.add_option("FILE", arguments_->backup.file, "It is replaced only by a complete backup")->required();
    backup.add_flag("--mine", arguments_->backup.mine, "Only your own listings, removals and notes");

    RestoreOptions& options = arguments_->restore;
    CLI::App& restore = add("restore", "Put back what the network lacks of a backup; later changes stay",
                            [](const Arguments& given) { exit_unless(restore_backups(given.peer, given.restore)); });
    restore.add_option("FILE", options.paths, "A backup, or a copy of a peer's data folder")->required();
    restore.add_flag("--bring-back", options.bring_back, "Also undo your own removals since the backup");
    add_jobs(restore, options.jobs);
  }

  void add_network_commands() {
    add("status", "Show the network's health and a peer's figures; exits with 2 if degraded, 3 if unavailable",
        [](const Arguments& given) { show_status(given.peer, given.with_ranges); })
        .add_flag("--ranges", arguments_->with_ranges, "With each range that it holds or votes on");

    WordsOptions& options = arguments_->words;
    CLI::App& words = add("words", "Show the largest and busiest words, or copy the vocabulary",
                          [](const Arguments& given) { show_words(given.peer, given.words); });
    words.add_option("--limit", options.limit, "Words of each kind (default: 10)")->type_name("N");
    auto* exporting = words.add_option("--export", options.export_to, "Save the vocabulary")->type_name("FILE");
    words.add_option("--import", options.import_from, "Seed this network with a saved vocabulary")
        ->check(CLI::ExistingFile)
        ->excludes(exporting);

    add("upgrade", "Show how far an upgrade has come, and which peers are behind", [](const Arguments& given) {
      show_upgrade(given.peer, given.open_now);
    }).add_flag("--now", arguments_->open_now, "Open the next level without the hour in which peers can go back");
    add_member_commands(program_, add_to);
    add("leave", "Make a peer hand over its data and stop", [](const Arguments& given) { request_leave(given.peer); });
    add("recover", "Rebuild the ranges that have lost their quorum for good",
        [](const Arguments& given) { request_recovery(given.peer); })
        .add_flag("--accept-data-loss")
        ->description("The missing peers will never return, and writes that only they held are lost")
        ->required();
  }

 private:
  CLI::App& add(const char* name, const char* description, void (*run)(const Arguments&)) {
    return add_to(program_, name, description, [arguments = arguments_, run](const PeerOptions& peer) {
      arguments->peer = peer;
      run(*arguments);
    });
  }

  static CLI::App& add_to(CLI::App& parent, const char* name, const char* description,
                          std::function<void(const PeerOptions&)> run) {
    CLI::App& command = *parent.add_subcommand(name, description);
    // Each command has its own, since CLI11 also reads the environment into the commands that were not given.
    const auto options = std::make_shared<PeerOptions>();
    PeerOptions& peer = *options;
    command.add_option("--peer", peer.url, "The peer to ask")
        ->type_name("URL")
        ->envname("MOSAIC_PEER")
        ->capture_default_str();
    command.add_flag("--json", peer.json, "Print JSON");
    command.add_option("--patience", peer.patience_s, "Seconds for which to try again while the network is busy")
        ->check(CLI::Range(0.0, 1e6).description(""))
        ->capture_default_str();
    command.callback([options, run = std::move(run)] {
      try {
        run(*options);
      } catch (const CLI::RuntimeError&) {
        throw;
      } catch (const std::exception& error) {
        if (options->json) {
          print_json(describe_error(error));
        }
        throw;
      }
    });
    return command;
  }

  static void add_allowed_hosts(CLI::App& command, std::vector<std::string>& hosts) {
    command
        .add_option("--allow-host", hosts, "Fetch from this host of your own network, though a public one points to it")
        ->type_name("HOST")
        ->allow_extra_args(false);
  }

  static void add_jobs(CLI::App& command, unsigned& jobs) {
    command.add_option("-j,--jobs", jobs, "Files at a time")
        ->check(CLI::Range(1U, kMostJobs).description(""))
        ->capture_default_str();
  }

  CLI::App& program_;
  std::shared_ptr<Arguments> arguments_ = std::make_shared<Arguments>();
};

}  // namespace

void add_client_commands(CLI::App& program) {
  Commands commands(program);
  commands.add_publish();
  commands.add_search();
  commands.add_copies();
  commands.add_remove();
  commands.add_image_queries();
  commands.add_profile();
  commands.add_backups();
  commands.add_network_commands();
}

}  // namespace mosaic::app::client
