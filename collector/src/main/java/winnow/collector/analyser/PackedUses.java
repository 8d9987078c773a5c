package winnow.collector.analyser;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.ReferenceDiff;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * One partition's uses as they travel, by ascending id. They are decoded one at a time: the eight
 * million of the largest commit would take a gigabyte as objects.
 *
 * <p>Nearly all uses in a large commit are of an object that only gains or loses one referrer. Such
 * a use is a code and the distance from the id before it. The code holds its {@link Form} and the
 * referrer's place among those named so far; a new referrer's id follows. Any other use is the code
 * 0 and the whole record.
 */
public record PackedUses(byte[] bytes) implements Iterable<Use> {
  private static final Codec<Use> USE = Codec.of(Use.class);
  private static final int WHOLE = 0;
  private static final List<Form> FORMS = List.of(Form.values());

  private enum Form {
    LINKED,
    LINKED_BY_NEWBORN,
    UNLINKED
  }

  /** Takes uses by ascending id. */
  static final class Packer {
    private final Encoder out = new Encoder();
    private final Long2IntOpenHashMap places = new Long2IntOpenHashMap(2);
    private long previous;

    void add(Use use) {
      long[] gained = use.referrers().added();
      long[] lost = use.referrers().dropped();
      if (use.kind() != Use.Kind.REFERRED || gained.length + lost.length != 1) {
        USE.write(out.number(WHOLE), use);
      } else if (lost.length == 1) {
        addShort(use.id(), Form.UNLINKED, lost[0]);
      } else {
        addShort(use.id(), use.viaIsNewborn() ? Form.LINKED_BY_NEWBORN : Form.LINKED, gained[0]);
      }
      previous = use.id();
    }

    PackedUses finish() {
      return new PackedUses(out.toArray());
    }

    private void addShort(long id, Form form, long referrer) {
      int place = places.getOrDefault(referrer, places.size());
      out.number(1 + (long) place * FORMS.size() + FORMS.indexOf(form)).number(id - previous);
      if (place == places.size()) {
        places.put(referrer, place);
        out.number(referrer);
      }
    }
  }

  @Override
  public Iterator<Use> iterator() {
    return new Unpacker(new Decoder(bytes));
  }

  private static final class Unpacker extends AbstractIterator<Use> {
    private final Decoder in;
    private final LongArrayList referrers = new LongArrayList();
    private long previous;

    Unpacker(Decoder in) {
      this.in = in;
    }

    @Override
    protected @Nullable Use computeNext() {
      if (in.remaining() == 0) {
        return endOfData();
      }
      int code = (int) in.number();
      Use use =
          code == WHOLE
              ? USE.read(in)
              : readShort(FORMS.get((code - 1) % FORMS.size()), (code - 1) / FORMS.size());
      previous = use.id();
      return use;
    }

    private Use readShort(Form form, int place) {
      long id = previous + in.number();
      if (place == referrers.size()) {
        referrers.add(in.number());
      }
      long[] referrer = {referrers.getLong(place)};
      return form == Form.UNLINKED
          ? Use.referred(id, new ReferenceDiff(LongArrays.EMPTY_ARRAY, referrer), id, false)
          : Use.referred(
              id,
              new ReferenceDiff(referrer, LongArrays.EMPTY_ARRAY),
              referrer[0],
              form == Form.LINKED_BY_NEWBORN);
    }
  }
}
