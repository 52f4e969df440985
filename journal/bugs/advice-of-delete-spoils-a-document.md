# Advice gave one page's title to all, and brought back a removed page

**Found by** the tester of the clients, a model. A document was renamed and partly rescanned, and the user pasted the command that `--delete` printed.

**Cause.** A doubt about one page was settled by a command for the whole file.

**Fix.** Such advice has `--only-page`. Where a doubt is about the whole document, the advice says that it reaches every page.

**Rejected.** Handing texts over by `--earlier-scan` needs the look to pick the page, and the pages of a form all look alike.

**Cost.** One more option.

**Tests.** `test_advice_about_one_page_leaves_the_others_alone`.
