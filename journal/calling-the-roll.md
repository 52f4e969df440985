# A search calls a crowd's roll, and reads only its best

A search used to [read every copy](reading-the-crowd.md). Among 1,200 copies that was 1,241 records, 34 MB and 700 ms, and beyond 1,530 the answer was `partial`.
Now some of its lookups list every near image at four bytes each, and it reads the twenty that are in most of those lists.
