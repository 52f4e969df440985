#include "app/client/manifest.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>

namespace mosaic::app::client {
namespace {

std::string error_of(std::string_view text) {
  try {
    parse_manifest(text);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return "no error";
}

TEST(Manifest, ReadsTablesAsSpreadsheetsSaveThem) {
  for (const char* text : {
           "file,title\na.jpg,\"Oak, \"\"old\"\"; 3\"\n",
           "\ufefffile,title\r\na.jpg,\"Oak, \"\"old\"\"; 3\"",
           "file,title\ra.jpg,\"Oak, \"\"old\"\"; 3\"\r",
           "sep=;\nFile Name;TITLE;;\n;;;\na.jpg;\"Oak, \"\"old\"\"; 3\";;\n",
           "Accessions, by file\n\ntitle\tpath\nOak, \"old\"; 3\ta.jpg\ntitle\tpath\n",
           ",file , title\n7, a.jpg\u00a0, \"Oak, \"\"old\"\"; 3\" \n",
       }) {
    const Manifest manifest = parse_manifest(text);
    ASSERT_EQ(manifest.rows.size(), 1U) << text;
    EXPECT_EQ(manifest.rows[0].file, "a.jpg") << text;
    EXPECT_EQ(manifest.rows[0].label, LabelChange{.title = "Oak, \"old\"; 3"}) << text;
  }
}

TEST(Manifest, CountsLinesInsideCellsAndNamesUnusedColumns) {
  const Manifest manifest = parse_manifest("file,title,Artist,link\r\na.jpg,\"Two\r\nlines\",X,http://a\r\nb.jpg\r\n");
  ASSERT_EQ(manifest.rows.size(), 2U);
  EXPECT_EQ(manifest.rows[0].label, (LabelChange{.title = "Two\nlines", .url = "http://a"}));
  EXPECT_EQ(manifest.rows[1].line, 4U);
  EXPECT_EQ(manifest.unused_columns, std::vector<std::string>{"Artist"});
}

TEST(Manifest, TellsAnEmptyCellFromAColumnThatIsLeftOut) {
  for (const char* text : {"file,title,url\na.jpg,,\n", "file,title,url\na.jpg\n"}) {
    EXPECT_EQ(parse_manifest(text).rows.at(0).label, (LabelChange{.title = "", .url = ""})) << text;
  }
}

TEST(Manifest, ReadsTheHeadingsOfCatalogues) {
  for (const char* headings : {"Filename,Object Title,Object URL,Rights Statement,Rights Holder,Exhibition Title",
                               "Image File,dc:title,Web Link,Copyright Notice,File Size,Artist URL",
                               "file\u00a0name,Title*,URL,Licence,Object Title,Image URL"}) {
    const Manifest manifest = parse_manifest(std::string(headings) + "\na.jpg,T,U,R,x,y\n");
    EXPECT_EQ(manifest.rows.at(0).label, (LabelChange{.title = "T", .url = "U", .rights = "R"})) << headings;
    EXPECT_EQ(manifest.unused_columns.size(), 2U) << headings;
  }
  EXPECT_TRUE(error_of("file,Object URL,Image URL\n").starts_with("line 1: the columns \"Object URL\" and"));
}

TEST(Manifest, TakesNamesOnlyFromAColumnMeantForThem) {
  EXPECT_EQ(parse_manifest("Name;Title;File Name\npainting;New;a.jpg\n").rows.at(0).label.name, "");
  EXPECT_EQ(parse_manifest("file,name\na.jpg,1999.1\n").rows.at(0).label.name, "1999.1");
  EXPECT_EQ(parse_manifest("file,Listing Name\nrecto.jpg,7\nverso.jpg,7\n").rows.at(1).label.name, "7");
  EXPECT_TRUE(error_of("file,name\na.jpg,print\nb.jpg,print\n").starts_with("lines 2 and 3 both have the name"));
}

TEST(Manifest, MatchesFileNamesThatAreNotUtf8) {
  const std::vector<InputFile> files{{.path = "caf\xe9.jpg", .name = "caf\xe9.jpg"},
                                     {.path = "caf\xe8.jpg", .name = "caf\xe8.jpg"}};
  const Manifest manifest = parse_manifest("file,title\ncaf\u00e9.jpg,1\ncaf%E8.jpg,2\n");
  EXPECT_EQ(match_manifest(manifest, "/absent", files).row_of_file,
            (std::vector<const ManifestRow*>{&manifest.rows[0], &manifest.rows[1]}));
}

TEST(Manifest, RefusesWhatItCouldMisread) {
  EXPECT_TRUE(error_of("").starts_with("no row has the heading"));
  EXPECT_TRUE(error_of("file,title,url,rights\n").starts_with("there is no row below the headings"));
  EXPECT_TRUE(error_of("a.jpg,Oak\n").starts_with("no row has the heading"));
  EXPECT_TRUE(error_of("file,url,link\n").starts_with("line 1: the columns \"url\" and \"link\""));
  EXPECT_TRUE(error_of("file,title\na.jpg,Oak, old\n").starts_with("line 2: \"old\" is under no heading"));
  EXPECT_TRUE(error_of("file,title\na.jpg,\"Oak\nb.jpg,Elm\n").starts_with("line 2: a cell opens with a quote"));
  EXPECT_TRUE(error_of("file,title\na.jpg,\"Oak\nb.jpg,\"Elm\"\n").starts_with("line 2: a cell opens with a quote"));
}

TEST(Manifest, RefusesASeparatorInATextThatOnlyPushesOutAnEmptyCell) {
  for (const char* rows : {"1.jpg,Wave,first,http://a,\n2.jpg,Two,,CC0\n", "1.jpg,Wave, first,http://a,\n"}) {
    EXPECT_TRUE(error_of(std::string("file,title,url,rights\n") + rows).starts_with("line 2: there are 5 cells"))
        << rows;
  }
  EXPECT_EQ(error_of("file,title\n1.jpg,One,\n2.jpg,Two,\n"), "no error");
}

TEST(Manifest, RefusesAQuoteThatALaterRowCloses) {
  for (const char* text :
       {"file,title,rights\n1.jpg,\"Wave,Reserved\n2.jpg,Print 12\",CC0\n",
        "file,title,rights\n1.jpg,\"Wave,Reserved\n2.jpg\n3.tif,Print 12\",CC0\n",
        "file,title\n\"1.jpg,Wave\n2.jpg\",Print\n",
        "file,title,rights\nhttp://a/1.jpg?s=1,\"Wave,InC\nhttp://a/2.jpg?s=2,12\",CC0\n",
        "file,title,rights\nhttp://a/img/1,\"Wave,InC\nhttp://a/img/2,12\",CC0\n",
        "file,title,rights\nhttp://a/1/image,\"Wave,InC\nhttp://a/2/image,12\",CC0\n",
        "file,title,rights\nhttp://a/1/image,\"Wave,InC\nhttp://a/2/image, 12\",CC0\n",
        "title,file,rights\n\"Wave, later,http://a/1/image,InC\n12\",http://a/2/image,CC0\n",
        "title;file\n\"Wave;http://a/1/image\nPrint 12\";http://a/2/image\n",
        "file,title,rights\nhttp://a/1.jpg?s=1,\"Wave,InC\nhttp://b/2.jpg?s=2,12\",CC0\n",
        "file,title,rights\n1.jpg,\"Wave\n2.jpg,Print 12\",CC0\n",
        "file,title,rights\n1.jpg,\"Wave,InC\n2.jpg,Print 12\"\n",
        "file,title,rights\n1.jpg,\"Wave,InC\n2.jpg,Print,Of 12\"\n",
        "file,title,rights\n1.jpg,Wave,\"InC\n2.jpg,Print 12\"\n",
        "file,title,rights\n1.jpg,\"Wave,InC\n,Print 12\",CC0\n",
        "file,title,rights\nscan1,\"Wave,InC\nscan2,Print 12\",CC0\n",
        "id,file,title\n1,1.jpg,\"Wave\n2,http://a/2,Print 12\"\n", "title;file\n\"Wave;1.jpg\nPrint 12\";2.jpg\n"}) {
    EXPECT_TRUE(error_of(text).starts_with("line 2: a cell opens with a quote")) << text;
    EXPECT_EQ(parse_manifest(text, /*is_as_written=*/true).rows.size(), 1U) << text;
  }
  EXPECT_EQ(error_of("file,title\n1.jpg,\"Oak, elm, ash\nand yew, in 1.jpg and others\"\n"), "no error");
}

TEST(Manifest, RefusesASwallowedRowWhateverItsUrl) {
  for (const char* first : {"1.jpg", "http://a/1.jpg", "http://a/img/1", "http://a?id=1"}) {
    for (const char* second : {"http://a/img/2", "http://b/img/2", "http://b/get?file=2", "http://a?id=2", "HTTP://A/2",
                               "http://b/2.jpg#recto", "http://b/2.jpg;v=2", "http://a/2.jpg?v=2", "2.jpg"}) {
      for (const char* table :
           {"file,title,rights\n{},\"Wave,InC\n{},12\",CC0\n", "file,title,rights\n{},\"Wave\n{},12\",CC0\n",
            "title,file,rights\n\"Wave,{},InC\n12\",{},CC0\n"}) {
        const std::string text = fmt::format(fmt::runtime(table), first, second);
        EXPECT_TRUE(error_of(text).starts_with("line 2: a cell opens with a quote")) << text;
      }
    }
  }
}

TEST(Manifest, ReadsNotesWithLinksWhoseLinesMakeNoRows) {
  for (const char* text :
       {"title,notes,file\nHarbour,\"Oil, a gift, 1931, http://a/people/1\nFramed\",http://a/1.jpg\n",
        "file,title,related\nhttp://a/1.jpg,Harbour,\"http://a/2, verso\nhttp://a/3, study\nhttp://a/4, print\"\n",
        // As `mosaic list --csv` writes it.
        "file,title,rights\n\"http://a/1.jpg\",\"Wave,InC\nhttp://a/2.jpg,12\",\"CC0\"\n"}) {
    EXPECT_EQ(parse_manifest(text).rows.at(0).file, "http://a/1.jpg") << text;
  }
}

TEST(Manifest, RefusesALinkThatMayBeTheRestOfARow) {
  for (const char* text :
       {"file,title,rights\nhttp://a/1.jpg,See\nhttp://a/page,InC\n",
        "file,title,rights\nhttp://a/1,See\nhttp://a/File:1.jpg,InC\n",
        "file,title,rights\n1.jpg,See\nhttp://b/page,InC\n", "file,title\nhttp://a/1.jpg,See\nhttp://a/2.jpg\n",
        "id,file,title,url,rights\n7,1.jpg,Harbour\nat night,http://a/7,InC\n",
        "file,title,url,rights\n1.jpg,Harbour,http://a/a\nhttp://a/b\nhttp://a/c,InC\n"}) {
    EXPECT_TRUE(error_of(text).starts_with("lines 2 and 3 may be one row")) << text;
    EXPECT_GE(parse_manifest(text, /*is_as_written=*/true).rows.size(), 2U) << text;
  }
  for (const char* text : {"file,title,url,rights\nhttp://a/1,One,http://b\nhttp://a/2,Two,http://b\n",
                           "file,title,rights\nhttp://a/1,One,CC0\nhttp://a/2,Two\nhttp://a/3,Three,CC0\n",
                           "file,title,rights\n1.jpg,One\n2.jpg,Two\n"}) {
    EXPECT_EQ(error_of(text), "no error") << text;
  }
}

TEST(Manifest, ReadsAQuotedTextOfSeveralLinesThatNamesAPicture) {
  for (const std::string text : {"Pen, ink, and chalk.\nFor the verso see 2.jpg", "Like 2.jpg\nPen, ink, and chalk"}) {
    EXPECT_EQ(parse_manifest("file,title,rights\n1.jpg,\"" + text + "\",CC0\n").rows.at(0).label.title, text);
  }
}

TEST(Manifest, ReadsAQuotedTextOfSeveralLinesWithALink) {
  for (const std::string file : {"http://a/1.jpg", "http://a/download?id=1"}) {
    for (const std::string text :
         {"Literature:\nSmith, 1990, http://b/smith.pdf, p. 4", "Pen, ink, and wash.\nSee http://b/smith.pdf, p. 4",
          "Pen, ink.\nhttp://b/@48.85,2.29,17z\nGift", "Pen, ink, and wash.\nhttp://a/objects/7\nGift of the artist",
          "Pen, ink, and wash.\nVerso: http://b/7v.jpg?w=800\nGift of the artist"}) {
      const std::string table = fmt::format("file,title,rights\n{},\"{}\",CC0\n", file, text);
      EXPECT_EQ(parse_manifest(table).rows.at(0).label.title, text);
    }
  }
}

TEST(Manifest, JoinsTablesOnlyIfTheirColumnsAgree) {
  const std::string first = "\ufefffile,title,rights\n1.jpg,One,CC0\n";
  EXPECT_EQ(parse_manifest(first + "\ufeff\"File Name\",Title,Licence\n2.jpg,Two,CC0\n").rows.size(), 2U);
  for (const char* second : {"file,rights,title\n2.jpg,CC0,Two\n", "\ufefffile,rights\n2.jpg,CC0\n"}) {
    EXPECT_TRUE(error_of(first + second).starts_with("line 3: these headings")) << second;
  }
}

TEST(Manifest, MatchesRowsToFilesOrSaysWhyNot) {
  const std::vector<InputFile> files{{.path = "/absent/x/a.jpg", .name = "x/a.jpg"},
                                     {.path = "/absent/y/a.jpg", .name = "y/a.jpg"},
                                     {.path = "/absent/y/b.jpg", .name = "y/b.jpg"}};
  const Manifest manifest =
      parse_manifest("file,title\n.\\x\\a.jpg,1\nb.jpg,2\na.jpg,3\nc.jpg,4\ny/b.jpg,5\ny/b.jpg,2\n,6\n");
  const ManifestMatch match = match_manifest(manifest, "/absent", files);
  EXPECT_EQ(match.row_of_file, (std::vector<const ManifestRow*>{&manifest.rows[0], nullptr, nullptr}));
  EXPECT_EQ(match.problems, (std::vector<std::string>{
                                "line 4: \"a.jpg\" could be /absent/x/a.jpg or /absent/y/a.jpg; add its folder",
                                "line 5: there is no file \"c.jpg\"",
                                "line 3: line 6 says something else about \"b.jpg\", and was used",
                                "line 7: line 6 says something else about \"y/b.jpg\", so neither was used",
                                "line 8: the row names no file",
                            }));
}

TEST(Manifest, MatchesPathsThatBeginWithThePublishedFolder) {
  const std::vector<InputFile> files{{.path = "/absent/scans/x/a.jpg", .name = "x/a.jpg"}};
  const Manifest manifest = parse_manifest("file,title\nphotos/x/a.jpg,1\nscans\\x\\a.jpg,2\n");
  EXPECT_EQ(match_manifest(manifest, "/elsewhere", files).row_of_file.at(0), &manifest.rows[1]);
}

TEST(Manifest, MatchesAccentsHoweverTheyAreSpelled) {
  const std::vector<InputFile> files{{.path = "e\u0301.jpg", .name = "e\u0301.jpg"},
                                     {.path = "\u00fc.jpg", .name = "\u00fc.jpg"}};
  const Manifest manifest = parse_manifest("file,title\n\u00e9.jpg,1\nu\u0308.jpg,2\n");
  EXPECT_EQ(match_manifest(manifest, "/absent", files).row_of_file,
            (std::vector<const ManifestRow*>{&manifest.rows[0], &manifest.rows[1]}));
}

}  // namespace
}  // namespace mosaic::app::client
