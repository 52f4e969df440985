#include "storage/log_records.h"

#include <vector>

#include "storage/log_frames.h"

namespace mosaic::storage {
namespace {

struct LogFile {
  std::shared_ptr<const StoredFile> file;
  LogContents contents;
};

void replay_notes(Frame frame, Contents& contents) {
  if (frame.kind == FrameKind::all_notes) {
    contents.clear_notes();
  }
  for (ByteReader reader(frame.payload); !reader.done();) {
    const std::string_view name = reader.take(reader.read<uint32_t>());
    contents.put_note(name, reader.take(reader.read<uint32_t>()));
  }
}

void replay_change(Frame frame, Contents& contents) {
  if (frame.kind == FrameKind::drop) {
    ByteReader reader(frame.payload);
    contents.drop({reader.read<dht::Key>(), reader.read<uint8_t>()});
    return;
  }
  const uint32_t now = contents.running_seconds();
  for (dht::Batch::Iterator entry(frame.payload); entry != dht::Batch::end(); ++entry) {
    contents.merge(*entry, now);
  }
}

// Files that the manifest names may be missing, and a new file must not be taken for one of them.
void avoid_numbers(const Manifest& manifest, StoreFiles& files) {
  files.avoid_number(manifest.first_log);
  for (const Manifest::SegmentPlace place : manifest.segments) {
    files.avoid_number(place.file);
  }
  for (const FileNumber number : manifest.value_files) {
    files.avoid_number(number);
  }
  for (const DroppedRange& dropped : manifest.dropped) {
    files.avoid_number(dropped.before_file);
  }
}

}  // namespace

void append_note(std::string& out, std::string_view name, std::string_view value) {
  for (const std::string_view text : {name, value}) {
    append(out, static_cast<uint32_t>(text.size()));
    out.append(text);
  }
}

std::string drop_payload(dht::Range range) {
  std::string payload;
  append(payload, range.first);
  append(payload, range.depth);
  return payload;
}

Recovery recover(StoreFiles& files, Contents& contents) {
  Recovery recovery;
  std::vector<LogFile> logs;
  std::string_view last_manifest;
  for (const FileNumber number : files.logs()) {
    if (const std::shared_ptr<const StoredFile> file = files.open(number, FileKind::log)) {
      logs.push_back({file, read_frames(*file)});
      recovery.damaged_log_bytes += logs.back().contents.damaged_bytes;
      for (const Frame frame : logs.back().contents.frames) {
        last_manifest = frame.kind == FrameKind::manifest ? frame.payload : last_manifest;
      }
    }
  }

  const Manifest manifest = Manifest::parse(last_manifest);
  avoid_numbers(manifest, files);
  recovery.first_log = manifest.first_log;
  recovery.unreadable_parts = contents.load(manifest);
  for (const LogFile& log : logs) {
    recovery.has_torn_log |= log.contents.is_cut_off && log.file->number >= manifest.first_log;
    for (const Frame frame : log.contents.frames) {
      if (frame.kind == FrameKind::note || frame.kind == FrameKind::all_notes) {
        replay_notes(frame, contents);
      } else if (frame.kind != FrameKind::manifest && log.file->number >= manifest.first_log) {
        replay_change(frame, contents);
        recovery.replayed_bytes += frame.payload.size();
      }
    }
  }
  return recovery;
}

}  // namespace mosaic::storage
