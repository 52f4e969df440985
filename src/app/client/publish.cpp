#include <fmt/core.h>

#include "app/client/image_commands.h"
#include "app/client/output.h"
#include "app/client/sync/outcome.h"
#include "app/client/sync/sync.h"

namespace mosaic::app::client {
namespace {

void show_labels(const sync::Selection& selection, Batch& batch) {
  for (size_t position = 0; position < selection.files.size(); ++position) {
    const sync::File& file = selection.files[position];
    Json result{
        {"file", as_utf8(selection.inputs[position].path.string())}, {"status", "planned"}, {"name", file.name}};
    for (size_t text = 0; text < kLabelTexts.size(); ++text) {
      result[kLabelTexts[text].first] = file.given[text].value_or("");
    }
    batch.add(std::move(result));
  }
}

}  // namespace

bool publish_files(const PeerOptions& peer, const PublishOptions& options) {
  Batch batch(peer, sync::lines_for);
  sync::Selection selection(options, batch);
  if (options.dry_run && !options.replace && !options.deletes && !PeerClient(peer).answers()) {
    fmt::print(stderr, "note: no peer answers at {}, so these are only the names and texts\n", peer.url);
    show_labels(selection, batch);
  } else {
    sync::run_sync(selection, options, peer, batch);
  }
  return batch.finish();
}

}  // namespace mosaic::app::client
