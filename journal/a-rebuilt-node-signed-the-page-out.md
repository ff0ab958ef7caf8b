# A rebuilt node signed the page out

**Found by** a model tester. A new node had taken a lost sibling's address, and had yet to be added. A page that loaded then erased its token, which still worked on the other sibling.

**Cause.** That node's policy names no sibling, so the page could probe none, and took the one `401` for a revocation.

**Fix.** While siblings are known, only a `401` that names siblings erases anything. The worker also keeps its copy of the page against one that names none, until the node has told a signed-in page so. The page thus goes on through the sibling.

**Cost.** A revoked token stays in the browser if its node has lost its last sibling unnoticed, or runs 0.5.0. The screen is cleared all the same.

**Test.** `rebuilt_node_signs_the_page_out`.
