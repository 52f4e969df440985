#include "search/notes/notes.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/gather.h"
#include "search/notes/note_holder.h"
#include "search/records/write_failures.h"

namespace mosaic::search {

namespace {

using Status = dht::WriteResult::Status;

constexpr size_t kMessagesAtOnce = 128;
constexpr size_t kShardsAtOnce = 128;
// A page ends with the shard's answer that passes it.
constexpr size_t kMaxPageBytes = size_t{1} << 20;

struct ShardAnswer {
  ShardEnd end;
  dht::Batch notes;

  static std::optional<ShardAnswer> parse(std::optional<std::string_view> bytes) {
    ByteReader reader(bytes.value_or(""));
    const auto end = reader.read<ShardEnd>();
    std::optional<dht::Batch> notes = dht::Batch::parse(std::string(reader.rest()));
    return reader.ok() && notes ? std::optional(ShardAnswer{end, std::move(*notes)}) : std::nullopt;
  }

  // Sets the page's `next` if the shard has more.
  void add_to(NotePage& page, const NoteSealer& sealer, std::string_view kind) const {
    for (const dht::Entry& entry : notes) {
      if (std::optional<Note> note = sealer.open(kind, entry)) {
        page.notes.push_back(std::move(*note));
      }
      if (end == ShardEnd::not_reached) {
        page.next = ByteReader(entry.name).read<NoteName>().hash;
      }
    }
  }
};

Failure unread_notes() { return {Failure::Kind::busy, "some of the notes could not be read; try again"}; }

Failure changed_note() {
  return {Failure::Kind::not_found, "a note no longer has the value that you gave as `was`; read it again"};
}

dht::Batch probe_of(dht::Key key, std::string_view offers) {
  dht::Batch probe;
  probe.add({.key = key, .name = kNoteProbeName, .value = offers});
  return probe;
}

// False if the guard has refused it, or the epoch of `taken` is over.
Task<Outcome<bool>> write_in_epoch(dht::Dht* dht, dht::Batch notes, dht::Version taken, WriteLimit limit) {
  if (!limit.is_awaited()) {
    co_return abandoned();
  }
  const dht::WriteOptions options{.deadline = limit.deadline, .only_in_epoch = dht::epoch_of(taken)};
  const dht::WriteResult written = co_await dht->write(std::move(notes), options);
  co_return written.status == Status::busy ? Outcome<bool>(not_saved("the notes")) : Outcome<bool>(is_saved(written));
}

std::optional<Failure> check_limits(const std::vector<Note>& notes) {
  const auto is_too_large = [](const Note& note) {
    return note.kind.size() > Note::kMaxKindBytes || note.key.size() > Note::kMaxKeyBytes ||
           note.value.size() > Note::kMaxValueBytes;
  };
  if (notes.size() > Notes::kMaxNotesPerPut || std::ranges::any_of(notes, is_too_large)) {
    return Failure{Failure::Kind::too_large,
                   fmt::format("send at most {} notes at once, each with at most {} bytes of kind, {} of key and {} "
                               "of value",
                               Notes::kMaxNotesPerPut, Note::kMaxKindBytes, Note::kMaxKeyBytes, Note::kMaxValueBytes)};
  }
  return std::nullopt;
}

}  // namespace

Notes::Notes(Clock& clock, dht::Dht& dht, storage::DiskStore& store, const PublisherSeed& seed)
    : clock_(clock), dht_(dht), sealer_(seed), public_sealer_(seed, Readers::all) {
  dht.add_write_guard([&store](const dht::Entry& entry) { return object_to_note(store, entry); });
  dht.reads().serve(kNoteService,
                    {.answer = std::bind_front(answer_with_notes, std::ref(store)), .must_be_confirmed = true});
}

Task<std::optional<Failure>> Notes::put(std::vector<Note> notes, WriteLimit limit, Readers readers) {
  if (std::optional<Failure> failure = check_limits(notes)) {
    co_return failure;
  }
  const auto stamp = static_cast<uint64_t>(std::max(clock_.exact_calendar_time().time_since_epoch(), 0us) / 1ms);
  std::map<dht::Key, Drafts> shards;
  const NoteSealer& sealer = readers == Readers::all ? public_sealer_ : sealer_;
  for (Note& note : notes) {
    const NoteName name = sealer.name_of(note.kind, note.key);
    shards[name.key(sealer.publisher())][std::string(bytes_of(name))] = {sealer.seal(note, stamp), std::move(note),
                                                                         &sealer};
  }
  const Outcome<size_t> saved = co_await save_all(std::move(shards), std::move(limit));
  co_return saved ? std::nullopt : std::optional(saved.failure());
}

Task<Outcome<size_t>> Notes::absorb(dht::Batch entries, Time deadline) {
  std::map<dht::Key, Drafts> shards;
  for (const dht::Entry& entry : entries) {
    if (publisher_of_note(entry)) {
      std::string& best = shards[entry.key][std::string(entry.name)].sealed;
      if (best.empty() || NoteRank::of(entry.value) > NoteRank::of(best)) {
        best = entry.value;
      }
    }
  }
  return save_all(std::move(shards), deadline);
}

Task<Outcome<size_t>> Notes::save_all(std::map<dht::Key, Drafts> shards, WriteLimit limit) {
  const dht::Ticket ticket = co_await dht_.admission().admit_write(limit.deadline, limit.client_share);
  if (!ticket) {
    co_return refusal(ticket);
  }
  std::vector<std::pair<dht::Key, Drafts>> messages;
  for (auto& [key, drafts] : shards) {
    for (auto draft = drafts.begin(); draft != drafts.end();) {
      if (const auto one = draft++; one->second.is_conditional()) {
        messages.emplace_back(key, Drafts()).second.insert(drafts.extract(one));
      }
    }
    for (size_t taken = 0; !drafts.empty(); ++taken) {
      if (taken % kMaxNotesPerMessage == 0) {
        messages.emplace_back(key, Drafts());
      }
      messages.back().second.insert(drafts.extract(drafts.begin()));
    }
  }
  Outcome<size_t> total = size_t{0};
  const auto save_one = [](Notes* self, std::pair<dht::Key, Drafts> message, WriteLimit until,
                           Outcome<size_t>* sum) -> Task<> {
    Draft& first = message.second.begin()->second;
    Task<Outcome<size_t>> saving = first.is_conditional()
                                       ? self->save_if_unchanged(message.first, std::move(first), until)
                                       : self->save_together(message.first, std::move(message.second), until);
    const Outcome<size_t> saved = co_await saving;
    // Only `busy` tells a client that a write may yet take effect.
    if (*sum || (!saved && saved.failure().kind == Failure::Kind::busy)) {
      *sum = saved ? Outcome<size_t>(**sum + *saved) : saved;
    }
  };
  const std::function<Task<>(size_t)> job = [&](size_t i) {
    return save_one(this, std::move(messages[i]), limit, &total);
  };
  co_await dht::in_turns(clock_, messages.size(), kMessagesAtOnce, job);
  co_return total;
}

Task<Outcome<size_t>> Notes::save_together(dht::Key key, Drafts drafts, WriteLimit limit) {
  while (!drafts.empty()) {
    std::string offers;
    for (const auto& [name, draft] : drafts) {
      append(offers, NoteOffer{ByteReader(name).read<NoteName>(), NoteRank::of(draft.sealed)});
    }
    const dht::WriteResult asked = co_await dht_.take_version_unless_refused(probe_of(key, offers), limit.deadline);
    if (asked.status != Status::saved || clock_.now() >= limit.deadline) {
      co_return not_saved("the notes");
    }
    if (!asked.refusals.empty()) {
      // The first holder may be alone in having them. They keep their versions, so they override no later write.
      const dht::Batch winners =
          pass_or_yield(drafts, dht::Batch::parse(asked.refusals.front().reason).value_or(dht::Batch()));
      if (!winners.empty() && !is_saved(co_await dht_.write(winners, {.deadline = limit.deadline}))) {
        continue;
      }
      for (const dht::Entry& winner : winners) {
        drafts.erase(std::string(winner.name));
      }
      continue;
    }
    dht::Batch batch;
    for (const auto& [name, draft] : drafts) {
      batch.add({key, name, asked.version, draft.sealed});
    }
    const Outcome<bool> has_passed = co_await write_in_epoch(&dht_, std::move(batch), asked.version, limit);
    if (!has_passed) {
      co_return has_passed.failure();
    }
    if (*has_passed) {
      break;
    }
  }
  co_return drafts.size();
}

Task<Outcome<size_t>> Notes::save_if_unchanged(dht::Key key, Draft draft, WriteLimit limit) {
  const Note& note = *draft.note;
  const NoteName name = draft.sealer->name_of(note.kind, note.key);
  // Of the note to be followed. The probe passes only while there is no later one.
  struct Seen {
    NoteRank rank;
    dht::Version version = dht::Version::none;
    std::string value;
  } seen;
  for (;;) {
    const dht::WriteResult asked =
        co_await dht_.take_version_unless_refused(probe_of(key, bytes_of(NoteOffer{name, seen.rank})), limit.deadline);
    if (asked.status != Status::saved || clock_.now() >= limit.deadline) {
      co_return not_saved("the notes");
    }
    if (!asked.refusals.empty()) {
      const dht::Batch later = dht::Batch::parse(asked.refusals.front().reason).value_or(dht::Batch());
      if (later.empty()) {
        co_return not_saved("the notes");
      }
      const dht::Entry stored = *later.begin();
      const std::string value = draft.sealer->open(note.kind, stored).value_or(Note()).value;
      // The first holder may be alone in having it, and the client must be able to read what it has lost to.
      if (value == note.was) {
        seen = {NoteRank::of(stored.value), stored.version, value};
      } else if (is_saved(co_await dht_.write(later, {.deadline = limit.deadline}))) {
        co_return value == note.value ? Outcome<size_t>(size_t{1}) : changed_note();
      }
      continue;
    }
    if (seen.value != note.was) {
      co_return note.value.empty() ? Outcome<size_t>(size_t{1}) : changed_note();
    }
    if (NoteRank::of(draft.sealed) <= seen.rank) {
      draft.sealed = draft.sealer->seal(note, seen.rank.stamp + 1);
    }
    dht::Batch batch;
    batch.add({key, bytes_of(name), version_to_follow(seen.version, asked.version), draft.sealed});
    const Outcome<bool> has_passed = co_await write_in_epoch(&dht_, std::move(batch), asked.version, limit);
    if (!has_passed) {
      co_return has_passed.failure();
    }
    if (*has_passed) {
      co_return size_t{1};
    }
    seen = {};
  }
}

dht::Batch Notes::pass_or_yield(Drafts& drafts, const dht::Batch& later) const {
  dht::Batch winners;
  for (const dht::Entry& stored : later) {
    const auto draft = drafts.find(std::string(stored.name));
    if (draft != drafts.end() && draft->second.note) {
      draft->second.sealed = draft->second.sealer->seal(*draft->second.note, NoteRank::of(stored.value).stamp + 1);
    } else {
      winners.add(stored);
    }
  }
  return winners;
}

Task<Outcome<NotePage>> Notes::find(NoteSealer sealer, std::string kind, std::string key, Time deadline) {
  const NoteQuestion question{sealer.name_of(kind, key)};
  const std::optional<std::string> bytes = co_await dht_.reads().read(
      kNoteService, question.name.key(sealer.publisher()), std::string(bytes_of(question)), deadline);
  const std::optional<ShardAnswer> answer = ShardAnswer::parse(bytes);
  if (!answer) {
    co_return unread_notes();
  }
  NotePage page;
  answer->add_to(page, sealer, kind);
  co_return page;
}

Task<Outcome<NotePage>> Notes::list(std::string kind, NoteHash after, Time deadline) {
  std::map<size_t, std::optional<ShardAnswer>> answers;
  dht::ReadSession session(dht_.reads(), deadline, [&answers](uint64_t shard, std::optional<std::string_view> bytes) {
    answers[shard] = ShardAnswer::parse(bytes);
  });
  const size_t first_shard = after[0];
  const auto start_of = [&](size_t shard) { return std::max(after, NoteHash{static_cast<uint8_t>(shard)}); };
  NoteQuestion question{sealer_.name_of(kind, ""), NoteQuestion::Wants::later_ones_of_its_kind};
  NotePage page;
  size_t bytes = 0;
  for (size_t shard = first_shard; shard < layout::kCatalogueShards && !page.next; ++shard) {
    if (!answers.contains(shard) && bytes < kMaxPageBytes) {
      // Notes are spread evenly, so those read so far tell how many more shards would fill the page.
      const size_t width = std::min(1 + ((shard - first_shard) * (kMaxPageBytes - bytes) / (bytes + 1)), kShardsAtOnce);
      for (size_t next = shard; next < std::min(shard + width, layout::kCatalogueShards); ++next) {
        question.name.hash = start_of(next);
        session.add(kNoteService, question.name.key(sealer_.publisher()), bytes_of(question), next);
      }
      co_await session.finish();
    }
    const std::optional<ShardAnswer>& answer = answers[shard];
    if (answer && bytes < kMaxPageBytes) {
      answer->add_to(page, sealer_, kind);
      bytes += answer->notes.bytes().size();
    } else if (shard > first_shard) {
      page.next = start_of(shard);
    } else {
      co_return unread_notes();
    }
  }
  co_return page;
}

}  // namespace mosaic::search
