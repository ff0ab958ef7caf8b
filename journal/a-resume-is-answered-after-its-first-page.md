# A resume is answered after its first page

**Found by** a model, testing the core.

**How it showed.** With stores at 1.5 Mbit/s, a lone resume over HTTP was refused at every try, though pages read the same backlog.

**Cause.** A shared stream read three pages before its readers were answered. Together they outlasted the request, and the retry began anew.

**Fix.** All who wait are answered after the first page. A lone reader also gets what has been read after 2 s, and goes on by itself.

**Tests.** `a_resume_is_answered_after_its_first_page_though_the_next_is_slow`, and the script `resume_waits_for_three_pages`.

**Cost.** A crowd's `subscribed` can now come some pages before its first message.
