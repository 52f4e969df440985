# `--delete` removed IIIF pictures whose type it did not know

**Found by** the tester of the clients, a model, on real peers.

**How it showed.** Bodies of the types `Composite`, `image` and `["schema:Photograph", "Image"]` lost their listings, with exit code 0.

**Cause.** Whatever was not an image by its first type was taken for a sound or a text, and passed over in silence.

**Fix.** All of a body's types count, in any case, and sets of bodies are opened. Only known other media are passed over. An unknown type makes the document bad, so nothing is deleted.

**Cost.** A collection with a body of an unknown type, or a canvas on a canvas, now exits with 1, and `--delete` refuses there.

**Test.** `test_a_picture_is_not_lost_by_the_way_in_which_it_is_typed`.

**Later.** A tester of that fix, a model, still lost a picture that became the second item of a `Choice` after a video, and one typed `foaf:Document` with the format `image/jpeg`.
A choice now yields its first option that is no other medium, and a body with an image's format is a picture whatever its type. A sync therefore publishes such pictures, which it passed over before. The same test has the cases.

A third tester, a model, found that this took texts in SVG or DjVu for pictures, so every sync of such a collection failed. Only a format that we read now overrules the type.
The same tester lost a picture behind a clip of a video. A choice now tries its options in turn until one yields a picture or a problem. The test has a case of each.

A fourth tester, a model, found that `dctypes:MovingImage` passed for a picture, since it ends in "image", and that a choice stopped at `rdf:nil` or at an image in SVG. Every sync then failed, and the advised `--force` could remove the choice's real picture. 0.5.0 has these too.
That type is now a video, `rdf:nil` is no option, and an SVG is tried last. We did not put off every format that we do not know, since a listed picture that is sent as `application/octet-stream` would then give way to the next option, and be deleted. The same test has the cases.
That tester also lost a document with the format `image/pjpeg`. We added older names to our list of formats, and a fifth tester, a model, lost `image/apng` and `image/x-adobe-dng`, and an animated GIF that was typed `MovingImage`.
A list of what we read deletes whatever it forgets, and a list of what we cannot read only makes a sync fail. So every `image/` format is now a picture's, but for SVG, DjVu, DWG and DXF, and a `MovingImage` is a video only if it gives another format. A video without a format still fails each sync.

A sixth tester, a model, lost a JPEG that was typed both `StillImage` and `MovingImage`, with the format `application/octet-stream`. Each type now counts by itself. A seventh found that this made a picture of a `video/mp4` that is typed both `MovingImage` and `Image`, so a moving image in a video's format is never one. The same test has both cases.

**Still open.** A video without a format, or a model in an `image/` format that we do not know, hides the picture behind it in a choice. The sync fails, as in 0.5.0, and `--force` then removes that picture's listing.
Trying such options last would instead delete a listed animation in silence. Two rows of the test had been given a format, which hid this. They are back as the expected failure `test_a_video_without_a_format_is_passed_over`.

**After 0.6.0.** The rule for a body that is typed both ways had made `--delete` remove a frame that an image service gives of it. Only the video itself is now passed over. The test is `test_a_frame_that_an_image_service_gives_of_a_video_is_a_picture`.
