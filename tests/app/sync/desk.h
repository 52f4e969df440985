// A user's folders and commands, around the real selection of files, manifest's reader, plans and advice. The files
// are on the disk, and each holds the names of its pictures. The network is a value.
#pragma once

#include <span>

#include "app/client/sync/selection.h"
#include "tests/app/sync/picture.h"

namespace mosaic::app::client::sync {

using Words = std::vector<std::string>;

// Splits as a shell does at spaces and single quotes.
Words words_of(std::string_view line);

class Desk final : public PlainLikeness {
 public:
  struct Report {
    // "fails" or "skips", and each such file.
    std::multiset<std::pair<std::string, std::string>> outcome;
    bool is_refused = false;
    std::string messages;
    std::set<Words> advice;
  };

  // `mosaic publish` or `mosaic remove`, with pictures in place of ids.
  Report run(const Words& command);
  // As over HTTP, so no note is saved. Each of `changes` is a parameter, such as "title=Wave".
  void put(Picture picture, const std::string& name, std::span<const std::string> changes);
  // Each is "NAME|PICTURE|TITLE|URL|RIGHTS", without the empty parts at its end. A star follows a picture of which no
  // listing serves a thumbnail.
  std::multiset<std::string> listed() const;

  Resemblance compare(ImageId page, ImageId other) override;

 private:
  Report publish(const PublishOptions& options);
  Report remove(const RemoveOptions& options);
  void read_files(Selection& selection, const Holdings& holdings);
  void end(const Entry& entry);
  void remove_image(ImageId image, const std::optional<std::string>& under);

  Holdings network_;
  uint64_t runs_ = 0;
};

}  // namespace mosaic::app::client::sync
