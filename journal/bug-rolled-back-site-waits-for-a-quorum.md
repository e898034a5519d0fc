# A site that was rolled back after the seal waited for a quorum that had left

**Found by** independent tests on real nodes, twice, and then by stories in the simulator.

**How it showed.** A fleet had finished and left. One site came back with an older disk, and a finished neighbour in another cell was started to serve it. That one left again after its `linger`,
and the first went on waiting for "a quorum of its cell".

**Causes.** A starting site calls only its own cell, until a member answers or a storing deadline has passed. So the finished site had left before it said a word to the other.
And while no member has answered, other calls to members wait without failing. A pull whose usual source is a member thus never turned to the neighbour that had everything.

**Fix.** After one turn of silent members, a site that has the result may call other cells, and its `linger` begins only then. One that hears of a finished neighbour may call anybody.

**Cost.** A spent site on an empty disk, whose whole cell is silent, dials its other neighbours sooner. If no finished neighbour runs, there is still nobody to ask: start one.

**Test.** `test_a_site_that_is_rolled_back_after_all_have_left_gets_the_result_from_one_of_another_cell`.
