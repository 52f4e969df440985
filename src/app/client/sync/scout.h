// Gathers what a plan needs to know of each file: its pages, and the records and looks that bear on them.
#pragma once

#include <future>

#include "app/client/sync/file_reader.h"
#include "app/client/sync/looks.h"
#include "app/client/sync/selection.h"
#include "app/client/sync/survey.h"

namespace mosaic::app::client::sync {

// Different files may be worked on at once. The calls for one throw Rejected if it cannot be read.
class Scout {
 public:
  // `holdings` are the survey's, once it has read the catalogue.
  Scout(Selection& selection, const Run& run, const Holdings& holdings, Survey& survey, Looks& looks, Workers& workers);

  // Fills in the file's pages. Returns whether it is a stranger: nothing in the network bears on it.
  bool explore(BatchWorker& worker, size_t position);
  // Of the page that has or had this id. They stay valid until the file is put aside.
  const vision::Features& features_of(BatchWorker& worker, size_t position, ImageId image);
  Look look_of(BatchWorker& worker, size_t position, ImageId image);
  // Keeps its looks, and its features too while there is room.
  void put_aside(size_t position);
  void drop_features(size_t position);
  const vision::Paging& paging_of(size_t position) const { return readings_[position].paging; }

 private:
  struct Reading {
    FileContents contents;
    std::vector<vision::Features> features;
    vision::Paging paging;
    bool is_like_former_id = false;
  };

  void read(BatchWorker& worker, size_t position);
  // Returns whether there are any.
  bool read_lookalikes(BatchWorker& worker, size_t position, ImageId page);
  void read_earlier_images(BatchWorker& worker, const File& file, bool has_new_page);
  void find_unnoted_copies(BatchWorker& worker, size_t position);
  // Returns whether the network knows any of them.
  bool read_former_ids(BatchWorker& worker, size_t position);

  Selection& selection_;
  const Run& run_;
  Survey& survey_;
  Looks& looks_;
  FileReader reader_;
  std::vector<Reading> readings_;
  std::atomic<size_t> pages_in_hand_ = 0;
  // Those that a sync has noted with this version of the features.
  std::set<Collection> synced_;
  bool has_unnoted_thumbnails_ = false;
  // These are worked out by the first thread that asks.
  std::shared_future<Looks::Index> watched_;
  std::shared_future<bool> has_unnoted_wishes_;
  std::shared_future<std::set<std::string>> blocked_images_;
};

}  // namespace mosaic::app::client::sync
